//! Runs scenarios against a keymend cluster, and checks the record against the promises.
//!
//! This program combines shares into keys, so it is for test clusters only. `docs/internals/testing.md`
//! describes the commands, and `docs/internals/guarantees.md` defines identifiers such as P2.

mod alarm_log;
mod algebra;
mod check;
mod clock;
mod counters;
mod derivation;
mod events;
mod history;
mod image;
mod inspect;
mod load;
mod network;
mod output;
mod proxy;
mod remote;
mod run;
mod scan;
mod scenario;
mod traffic;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::check::{Rule, Violations};
use crate::network::PacketNetwork;
use crate::output::{Report, write_json};
use crate::proxy::Proxy;
use crate::run::RunOptions;
use crate::scenario::Scenario;

/// glibc grows a thread's heap with `mprotect`, which stalls every thread of the load generator while
/// a backlog builds up. See `journal/event-loop.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const USAGE_ERROR: u8 = 2;

/// Tests a keymend cluster under load and faults.
///
/// Exit codes: 0 if every check held, 1 on a violation, 2 on a usage error.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a scenario on a local cluster.
    Run(RunOptions),
    /// Print a random scenario.
    Generate {
        /// Determines the scenario.
        #[arg(long)]
        seed: u64,
    },
    /// Test a cluster on separate machines.
    #[command(subcommand)]
    Remote(remote::RemoteCommand),
}

fn main() -> ExitCode {
    match execute_command(Arguments::parse().command) {
        Ok(has_passed) => ExitCode::from(u8::from(!has_passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(USAGE_ERROR)
        }
    }
}

/// Returns whether every check held.
fn execute_command(command: Command) -> Result<bool> {
    // The clients and the proxy keep several connections per node.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("raise the limit on open files")?;
    match command {
        Command::Run(options) => run_locally(&options),
        Command::Remote(command) => Runtime::new()?.block_on(command.execute()),
        Command::Generate { seed } => {
            print!("{}", toml::to_string(&scenario::generate_scenario(seed))?);
            Ok(true)
        }
    }
}

fn run_locally(options: &RunOptions) -> Result<bool> {
    let mut scenario = Scenario::read_file(&options.scenario)?;
    options.node_overrides.update_scenario(&mut scenario);
    options.rate_override.update_scenario(&mut scenario)?;
    let report_path = options.output_directory.join("report.json");
    std::fs::create_dir_all(&options.output_directory)
        .with_context(|| format!("--output-dir {}", options.output_directory.display()))?;
    write_json(&report_path, &build_failure_report("the run has not finished"))?;
    run::list_available_cores(scenario.cluster.cores_per_node.unwrap_or(1))?;
    // The build may need the network, so it precedes the namespace.
    let binary = match options.binary.as_deref() {
        None if options.scan => {
            Runtime::new()?.block_on(run_until_interrupt(scan::build_tap_binary()))?
        }
        path => find_binary(path)?,
    };
    let network = PacketNetwork::create(&scenario)?;
    // The proxy has its own threads, so that the load generator cannot add to its delay.
    let (runtime, proxy_runtime) = (build_runtime("load")?, build_runtime("proxy")?);
    let proxy = Proxy::new(scenario.cluster.clone(), proxy_runtime.handle().clone());
    let run = run::run_scenario(scenario, options, binary, proxy, network);
    let result = runtime.block_on(run_until_interrupt(run));
    let report = result.unwrap_or_else(|error| build_failure_report(&format!("{error:#}")));
    write_json(&report_path, &report)?;
    println!("{report}");
    Ok(report.passed)
}

/// Returns `path`, or else the `keymend` beside this program.
fn find_binary(path: Option<&Path>) -> Result<PathBuf> {
    let binary = path.map_or_else(
        || Ok(std::env::current_exe()?.with_file_name("keymend")),
        std::path::absolute,
    )?;
    ensure!(
        binary.is_file(),
        "{} does not exist; run `cargo build --release --workspace` or pass --binary",
        binary.display()
    );
    Ok(binary)
}

fn build_failure_report(message: &str) -> Report {
    let mut violations = Violations::default();
    violations.add_violation(Rule::RunFailed, message);
    Report::from_violations(&violations)
}

fn build_runtime(name: &str) -> Result<Runtime> {
    let thread_count = (std::thread::available_parallelism()?.get() / 4).max(2);
    Ok(Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .enable_all()
        .build()?)
}

/// Drops `work`, with its processes and directories, and fails on SIGINT, SIGTERM or SIGHUP.
async fn run_until_interrupt<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut interrupt, mut terminate, mut hangup) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
        signal(SignalKind::hangup())?,
    );
    tokio::select! {
        result = work => result,
        _ = interrupt.recv() => bail!("received SIGINT"),
        _ = terminate.recv() => bail!("received SIGTERM"),
        _ = hangup.recv() => bail!("received SIGHUP"),
    }
}
