//! `keymend refresh`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow};
use clap::Subcommand;
use keymend_admin::refresh::{PassReport, RefreshSchedule, ScheduleOptions};
use keymend_http::bind_listener;
use keymend_protocol::Namespace;
use serde_json::json;

use crate::context::Context;
use crate::failure::Failure;
use crate::output::print_diagnostic;
use crate::parsers::{parse_period, parse_rate};

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Keep refreshing the keys whose shares approach a maximum age, until SIGTERM
    Schedule {
        /// The age that no key's shares should reach, such as 30d
        #[arg(long, value_parser = parse_period, value_name = "DURATION")]
        max_age: Duration,
        /// The most keys per second
        #[arg(long, default_value = "100", value_parser = parse_rate)]
        rate: f64,
        /// Only this namespace
        #[arg(long)]
        namespace: Option<Namespace>,
        /// Serves /metrics over plain HTTP; port 0 selects a free port
        #[arg(long, default_value = "127.0.0.1:9401", value_name = "IP:PORT")]
        metrics_listen: SocketAddr,
        /// Refresh the keys that are due now, and exit
        #[arg(long, conflicts_with = "metrics_listen")]
        once: bool,
    },
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self::Schedule { max_age, rate, namespace, metrics_listen, once } = self;
        let options = ScheduleOptions { max_age, keys_per_second: rate, namespace };
        let create_schedule =
            || anyhow::Ok(RefreshSchedule::new(context.create_client()?, options));
        if once {
            return context.run_until_interrupted(async {
                let schedule = create_schedule()?;
                let report = schedule.run_pass().await;
                print_report(context, &schedule, &report)?;
                check_report(report)
            });
        }
        context.run_server(async {
            let schedule = create_schedule()?;
            let listener = bind_listener(metrics_listen)
                .with_context(|| format!("--metrics-listen {metrics_listen}"))?;
            let url = format!("http://{}/metrics", listener.local_addr()?);
            let text = format_args!("Serving metrics at {url}");
            context.output.print_result(&json!({ "metrics_url": url }), text)?;
            tokio::spawn(schedule.get_metrics().serve_requests(listener));
            let handle_report = |report| {
                print_report(context, &schedule, &report)?;
                if let Err(error) = check_report(report) {
                    print_diagnostic(format_args!("warning: {error:#}"));
                }
                Ok(())
            };
            Err(schedule.run_passes(handle_report).await)
        })
    }
}

fn print_report(context: &Context, schedule: &RefreshSchedule, report: &PassReport) -> Result<()> {
    let PassReport { refreshed_count, skipped_count, failed_count, .. } = report;
    let age = schedule.get_metrics().get_oldest_age();
    let age_text = age.map_or("of unknown age".into(), |age| {
        format!(
            "at most {} old",
            humantime::format_duration(Duration::from_secs(age.as_secs() + 1))
        )
    });
    context.output.print_result(
        &json!({
            "refreshed": refreshed_count,
            "skipped": skipped_count,
            "failed": failed_count,
            "oldest_share_age_s": age.map(|age| age.as_secs_f64()),
        }),
        format_args!(
            "refreshed {refreshed_count} keys, skipped {skipped_count}, failed {failed_count}; \
             the shares are {age_text}"
        ),
    )
}

fn check_report(report: PassReport) -> Result<()> {
    if report.is_complete() {
        return Ok(());
    }
    if let Some(error) = report.listing_error {
        let summary = "the listing of the keys is incomplete";
        return match error {
            keymend_client::Error::UnresolvedKeys(_) => {
                Err(error).context(Failure::Incomplete(summary.into()))
            }
            _ => Err(error).context(summary),
        };
    }
    let cause = match report.first_error {
        Some((key_id, error)) => anyhow::Error::new(error).context(format!("key {key_id}")),
        None => anyhow!("each has a holder that cannot take part; see `keymend cluster status`"),
    };
    Err(cause.context(Failure::Incomplete(format!("{} due keys failed", report.failed_count))))
}
