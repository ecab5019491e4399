//! Runs the nodes of one machine, and records their usage and counters.

use std::fs::{self, OpenOptions};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{PathBuf, absolute};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use keymend_node::{Config, SealingKeySource};
use keymend_testbed::{CLUSTER_FILE_NAME, encode_config};
use procfs::process::Process;

use super::directory::{SEALING_KEY_FILE_NAME, TestDirectory};
use super::read_unix_ms;
use super::usage::{Resources, USAGE_SUFFIX, UsageWriter};
use crate::clock::{read_machine_cpu_s, read_steal_s};
use crate::counters::Counters;
use crate::scenario::NodeOverrides;
use crate::traffic::TrafficMeter;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The options of `remote start`.
#[derive(clap::Args)]
pub struct StartOptions {
    /// The prepared directory.
    directory: PathBuf,
    /// This machine's index in the list given to `prepare`.
    #[arg(long)]
    machine: usize,
    /// Receives one data directory per node.
    #[arg(long = "data-dir", value_name = "DATA_DIR")]
    data_directory: PathBuf,
    /// Receives the nodes' configuration files and logs, and the partial report.
    #[arg(long = "output-dir", value_name = "OUTPUT_DIR")]
    output_directory: PathBuf,
    /// The keymend executable [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// The size of each node's thread pools.
    #[arg(long)]
    worker_threads: Option<NonZeroUsize>,
    #[command(flatten)]
    node_overrides: NodeOverrides,
}

/// A node process, and its last cumulative values.
struct RunningNode {
    child: Child,
    /// The peer, API and metrics listeners.
    listeners: [SocketAddr; 3],
    cpu_ticks: u64,
    peak_rss_bytes: u64,
    counters: Counters,
}

impl RunningNode {
    async fn update_values(&mut self) {
        if let Ok(process) = Process::new(self.child.id().cast_signed()) {
            self.cpu_ticks = process.stat().map_or(self.cpu_ticks, |stat| stat.utime + stat.stime);
            let peak_kib = process.status().ok().and_then(|status| status.vmhwm);
            self.peak_rss_bytes = self.peak_rss_bytes.max(peak_kib.unwrap_or(0) * 1024);
        }
        if let Ok(counters) = Counters::scrape_node(self.listeners[2]).await {
            self.counters = counters;
        }
    }
}

/// Starts the nodes, which end with this process, and returns false once all have exited.
pub async fn run_nodes(options: &StartOptions) -> Result<bool> {
    let mut nodes = spawn_nodes(options)?;
    let name = format!("{}-{:.0}{USAGE_SUFFIX}", options.machine, read_unix_ms());
    let mut writer = UsageWriter::create(&options.output_directory.join(name))?;
    let mut meters: [TrafficMeter; 2] = Default::default();
    while nodes.iter_mut().any(|node| matches!(node.child.try_wait(), Ok(None))) {
        let [peer_traffic, api_traffic] = [0, 1].map(|index| {
            let listeners = nodes.iter().map(|node| node.listeners[index]).collect();
            let traffic = meters[index].read_total(&listeners);
            traffic.inspect_err(|error| eprintln!("{error:#}")).unwrap_or_default()
        });
        let cpu_ticks: u64 = nodes.iter().map(|node| node.cpu_ticks).sum();
        let resources = Resources {
            node_cpu_ms: (cpu_ticks * 1000 / procfs::ticks_per_second()) as f64,
            machine_cpu_ms: (read_machine_cpu_s()? * 1e3).round(),
            accepted_peer_bytes: peer_traffic.bytes as f64,
            accepted_peer_segment_count: peer_traffic.segment_count as f64,
            api_bytes: api_traffic.bytes as f64,
            machine_segment_count: count_tcp_segments()?,
            steal_ms: (read_steal_s()? * 1e3).round(),
        };
        let mut counters = Counters::default();
        nodes.iter().for_each(|node| counters.add_counters(&node.counters));
        let peak_rss_bytes = nodes.iter().map(|node| node.peak_rss_bytes).max().unwrap_or(0);
        writer.append_sample(read_unix_ms().round(), peak_rss_bytes, resources, counters)?;
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        join_all(nodes.iter_mut().map(RunningNode::update_values)).await;
    }
    eprintln!("every node has exited; see the logs in {}", options.output_directory.display());
    Ok(false)
}

/// Returns the number of TCP segments that this machine has sent and received.
fn count_tcp_segments() -> Result<f64> {
    let text = fs::read_to_string("/proc/net/snmp")?;
    let mut rows = text.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let (names, values) = rows.next().zip(rows.next()).context("/proc/net/snmp has no Tcp rows")?;
    let columns = names.zip(values).filter(|(name, _)| matches!(*name, "InSegs" | "OutSegs"));
    columns.map(|(_, value)| Ok(value.parse::<f64>()?)).sum()
}

/// Must run on the main thread, because a node ends with the thread that started it.
fn spawn_nodes(options: &StartOptions) -> Result<Vec<RunningNode>> {
    let mut test = TestDirectory::read_directory(&options.directory)?;
    options.node_overrides.update_scenario(&mut test.scenario);
    let machine = test.machines.get(options.machine);
    let machine = machine.with_context(|| {
        format!("--machine is {}, expected below {}", options.machine, test.machines.len())
    })?;
    let binary = crate::find_binary(options.binary.as_deref())?;
    let directory = absolute(&options.directory)?;
    fs::create_dir_all(&options.output_directory)?;
    fs::create_dir_all(&options.data_directory)?;
    let loopback_ip = machine.host.parse().ok().filter(Ipv4Addr::is_loopback);
    let mut nodes = Vec::new();
    for (node, ports) in machine.list_nodes() {
        let listeners @ [peer_listen, api_listen, metrics_listen] = [
            (Ipv4Addr::UNSPECIFIED, ports[0]),
            (Ipv4Addr::UNSPECIFIED, ports[1]),
            (Ipv4Addr::LOCALHOST, ports[2]),
        ]
        .map(|(ip, port)| SocketAddr::from((loopback_ip.unwrap_or(ip), port)));
        let data_directory = absolute(options.data_directory.join(format!("node-{node}")))?;
        let sealing_key = SealingKeySource::File(directory.join(SEALING_KEY_FILE_NAME));
        let config = Config {
            max_repair_rate: test.scenario.cluster.max_repair_rate.and_then(NonZeroU32::new),
            metrics_listen: Some(metrics_listen),
            worker_threads: options.worker_threads,
            ..Config::new(
                node,
                directory.join(CLUSTER_FILE_NAME),
                data_directory,
                peer_listen,
                api_listen,
                sealing_key,
            )
        };
        let config_path = options.output_directory.join(format!("node-{node}.toml"));
        fs::write(&config_path, encode_config(&config, &test.scenario.cluster.node_settings)?)?;
        let log =
            OpenOptions::new().create(true).append(true).open(config_path.with_extension("log"))?;
        let mut command = Command::new(&binary);
        command
            .args([
                "node",
                "run",
                "--init",
                "--parent-pid",
                &std::process::id().to_string(),
                "--config",
            ])
            .arg(config_path);
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()?;
        nodes.push(RunningNode {
            child,
            listeners,
            cpu_ticks: 0,
            peak_rss_bytes: 0,
            counters: Counters::default(),
        });
    }
    Ok(nodes)
}
