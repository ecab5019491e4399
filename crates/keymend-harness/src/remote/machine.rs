//! Runs the nodes of one machine, and records their CPU time and memory.

use std::fs::{self, OpenOptions};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{PathBuf, absolute};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use keymend_node::{Config, SealingKeySource};
use keymend_testbed::{CLUSTER_FILE_NAME, encode_config};
use procfs::process::Process;

use super::directory::{SEALING_KEY_FILE_NAME, TestDirectory};
use super::part::{Part, UsagePart};
use super::read_unix_ms;
use crate::scenario::NodeOverrides;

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
    #[arg(long)]
    data_dir: PathBuf,
    /// Receives the nodes' configuration files and logs, and the partial report.
    #[arg(long)]
    output_dir: PathBuf,
    /// The keymend executable [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// The size of each node's thread pools.
    #[arg(long)]
    worker_threads: Option<NonZeroUsize>,
    #[command(flatten)]
    node_overrides: NodeOverrides,
}

/// Starts the nodes, which end with this process, and returns false once all have exited.
pub async fn run_nodes(options: &StartOptions) -> Result<bool> {
    let mut children = spawn_nodes(options)?;
    let name = format!("usage-{}-{}", options.machine, std::process::id());
    let mut usage = UsagePart::default();
    let mut cpu_ticks = vec![0; children.len()];
    while children.iter_mut().any(|child| matches!(child.try_wait(), Ok(None))) {
        for (child, ticks) in children.iter().zip(&mut cpu_ticks) {
            let Ok(process) = Process::new(child.id().cast_signed()) else { continue };
            *ticks = process.stat().map_or(*ticks, |stat| stat.utime + stat.stime);
            let peak_kib = process.status().ok().and_then(|status| status.vmhwm);
            usage.peak_rss_bytes = usage.peak_rss_bytes.max(peak_kib.unwrap_or(0) * 1024);
        }
        usage.cpu_samples.push((
            read_unix_ms().round(),
            cpu_ticks.iter().sum::<u64>() as f64 / procfs::ticks_per_second() as f64,
        ));
        Part::Usage(usage.clone()).write_file(&options.output_dir, &name)?;
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
    eprintln!("every node has exited; see the logs in {}", options.output_dir.display());
    Ok(false)
}

/// Must run on the main thread, because a node ends with the thread that started it.
fn spawn_nodes(options: &StartOptions) -> Result<Vec<Child>> {
    let mut test = TestDirectory::read_directory(&options.directory)?;
    options.node_overrides.update_scenario(&mut test.scenario);
    let machine = test.machines.get(options.machine);
    let machine = machine.with_context(|| {
        format!("--machine is {}, expected below {}", options.machine, test.machines.len())
    })?;
    let binary = crate::find_binary(options.binary.as_deref())?;
    let directory = absolute(&options.directory)?;
    fs::create_dir_all(&options.output_dir)?;
    fs::create_dir_all(&options.data_dir)?;
    let listen_ip =
        machine.host.parse().ok().filter(Ipv4Addr::is_loopback).unwrap_or(Ipv4Addr::UNSPECIFIED);
    let mut children = Vec::new();
    for (node, ports) in machine.list_nodes() {
        let [peer_listen, api_listen] = ports.map(|port| SocketAddr::from((listen_ip, port)));
        let data_directory = absolute(options.data_dir.join(format!("node-{node}")))?;
        let sealing_key = SealingKeySource::File(directory.join(SEALING_KEY_FILE_NAME));
        let config = Config {
            max_repair_rate: test.scenario.cluster.max_repair_rate.and_then(NonZeroU32::new),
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
        let config_path = options.output_dir.join(format!("node-{node}.toml"));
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
        children.push(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()?);
    }
    Ok(children)
}
