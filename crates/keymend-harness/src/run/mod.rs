//! Runs a scenario on a local cluster.

mod affinity;
mod client_changes;
mod context;
mod degradation;
mod disk;
mod faults;
mod final_state;
mod layout;
mod monitor;
mod node_driver;
mod offline_keys;
mod power_loss;
mod runtime_directory;
mod slow_disk;
mod stores;
mod throttle;
mod transfer;
mod usage;
mod write_limit;

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keymend_protocol::NodeId;
use keymend_testbed::{AdvertiseHook, ClusterOptions, EnvironmentHook, Listener, LocalCluster};
use tokio::task::block_in_place;

pub use affinity::list_available_cores;
pub use context::RunContext;
pub use disk::replace_directory;
pub use transfer::{APPROVAL, execute_keymend};

use self::affinity::CoreAssignment;
use self::degradation::Degradations;
use self::power_loss::DurableStates;
use self::runtime_directory::RuntimeDirectories;
use self::slow_disk::SlowDisks;
use self::stores::{copy_stores, read_images};
use self::usage::{UsageMeter, read_cpu_times, read_node_usage};
use crate::alarm_log::read_alarms;
use crate::check::{FinalState, RunRecord, check_run};
use crate::clock::Clock;
use crate::load::{Clients, Load, create_missing_keys, get_client_options};
use crate::network::PacketNetwork;
use crate::output::{Measurements, Report, write_outputs};
use crate::proxy::Proxy;
use crate::scan::Scan;
use crate::scenario::{Action, NodeOverrides, RateOverride, Scenario};

const READY_TIMEOUT: Duration = Duration::from_secs(300);

/// The options of `run`.
#[derive(clap::Args)]
pub struct RunOptions {
    /// The scenario file.
    pub scenario: PathBuf,
    /// Receives report.json, history.jsonl, timeline.svg and the nodes' logs.
    #[arg(long = "output-dir", value_name = "OUTPUT_DIR")]
    pub output_directory: PathBuf,
    /// Also search files, logs, responses, peer messages and memory for keys and shares.
    #[arg(long)]
    pub scan: bool,
    /// The keymend executable [default: the one beside this program; with --scan, one that is built
    /// with the feature plaintext-tap]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// The size of each node's thread pools [default: cores_per_node, or else the node's default; 1
    /// above 200 nodes]
    #[arg(long)]
    pub worker_threads: Option<usize>,
    #[command(flatten)]
    pub node_overrides: NodeOverrides,
    #[command(flatten)]
    pub rate_override: RateOverride,
    /// Delay each fdatasync of the nodes that lose power, so that a power loss precedes a late one.
    #[arg(long, default_value_t = 0)]
    pub sync_delay_ms: u64,
    /// Keep the data directories in the output directory.
    #[arg(long)]
    pub keep_data: bool,
    /// Do not write history.jsonl, which takes about 1.6 KB per signature.
    #[arg(long)]
    pub no_history: bool,
}

/// Runs `scenario` with `binary`, checks it and writes the outputs.
pub async fn run_scenario(
    scenario: Scenario,
    options: &RunOptions,
    binary: PathBuf,
    proxy: Proxy,
    network: PacketNetwork,
) -> Result<Report> {
    let output_directory = std::path::absolute(&options.output_directory)?;
    let work_directory = tempfile::Builder::new()
        .prefix("data-")
        .disable_cleanup(options.keep_data)
        .tempdir_in(&output_directory)?;
    let log_directory = output_directory.join("logs");
    remove_old_logs(&log_directory)?;
    let scan = options
        .scan
        .then(|| Scan::new(&binary, work_directory.path(), &log_directory))
        .transpose()?;
    let hook_directory = work_directory.path().join("durable");
    fs::create_dir(&hook_directory)?;
    let slow_disks = SlowDisks::new(&hook_directory, scenario.find_targets(Action::SlowDisk))?;
    let durable_states = DurableStates::new(
        &hook_directory,
        scenario
            .find_targets(Action::PowerLoss)
            .chain(scenario.list_unthrottled_kills().map(|trigger| trigger.node)),
    )?;
    let runtime_directories =
        RuntimeDirectories::new(&work_directory.path().join("runtime"), scenario.list_all_nodes())?;
    let node_count = scenario.cluster.node_count;
    let started = Instant::now();
    let cluster = LocalCluster::start(ClusterOptions {
        log_directory: Some(log_directory.clone()),
        zone_count: scenario.cluster.zone_count,
        max_repair_rate: scenario.cluster.max_repair_rate,
        worker_threads: options
            .worker_threads
            .or(scenario.cluster.cores_per_node)
            .or((node_count > 200).then_some(1)),
        node_settings: scenario.cluster.node_settings.clone(),
        environment: Some(build_environment_hook(
            scan.as_ref(),
            durable_states.clone(),
            slow_disks.clone(),
            runtime_directories.clone(),
            options.sync_delay_ms,
        )),
        advertise: Some(build_advertise_hook(&scenario, proxy.clone(), network.clone())),
        ..ClusterOptions::new(&binary, work_directory.path().join("cluster"), node_count)
    })
    .await?;
    let nodes = cluster.get_node_ids();
    cluster.wait_until_ready(&nodes, READY_TIMEOUT).await?;
    let startup_s = started.elapsed().as_secs_f64();
    eprintln!("{node_count} nodes are ready after {startup_s:.1} s");

    let client = cluster.create_client(get_client_options());
    let mut keys = Vec::new();
    if let Some(count) = scenario.keys.imported_count {
        let directory = work_directory.path().join("cluster");
        block_in_place(|| transfer::import_and_export_keys(&binary, &directory, &cluster, count))?;
        keys = transfer::list_keys(&client).await?;
    }
    let started = Instant::now();
    if scenario.keys.deal_offline {
        let counts = scenario.keys.split_count(scenario.keys.count);
        keys = offline_keys::deal_keys_offline(&cluster, &counts).await?;
        eprintln!("dealt {} keys in {:.1} s", keys.len(), started.elapsed().as_secs_f64());
        cluster.wait_until_ready(&nodes, READY_TIMEOUT).await?;
        offline_keys::wait_for_catalogs(&client, &nodes, READY_TIMEOUT).await?;
    }
    let [startup_cpu_s, ..] = read_cpu_times(&cluster)?.cpu_s;
    create_missing_keys(&client, &scenario, scenario.keys.count, 1, &mut keys).await?;
    let key_creation_s = started.elapsed().as_secs_f64();
    let key_creation_cpu_us =
        (read_cpu_times(&cluster)?.cpu_s[0] - startup_cpu_s) * 1e6 / keys.len().max(1) as f64;
    eprintln!("created {} keys in {key_creation_s:.1} s", keys.len());
    cluster.wait_until_ready(&nodes, READY_TIMEOUT).await?;
    let image_directory = work_directory.path().join("images");
    // The scan searches this process as the client, so it reads only copies, and after the load.
    let copy_directory = scan.as_ref().map(|_| image_directory.join("initial"));
    let read_initial_images = |cluster: &LocalCluster| {
        block_in_place(|| read_images(cluster, copy_directory.as_deref(), f64::NEG_INFINITY))
    };
    let initial_images = match &copy_directory {
        Some(directory) => block_in_place(|| copy_stores(&cluster, directory)).map(|()| None)?,
        None => Some(read_initial_images(&cluster)?),
    };
    let unreachable = client.connect_all().await;
    ensure!(unreachable.is_empty(), "the client cannot reach the ready nodes {unreachable:?}");

    let context = RunContext::new(
        &scenario,
        cluster,
        proxy,
        &keys,
        image_directory,
        durable_states,
        runtime_directories,
    )?;
    let submit_records = async |records| {
        let report = context.cluster.submit_records(records).await?;
        context.update_client();
        Ok(report)
    };
    let client_key = context.cluster.get_client_key();
    let clients = Clients::connect(&scenario, client.clone(), &client_key, submit_records).await?;
    let load = Load::new(&scenario, clients, keys)?;
    let context = match scenario.cluster.cores_per_node {
        Some(count) => {
            let (cores, loads) =
                (list_available_cores(count)?, load.estimate_node_loads(&scenario)?);
            context.assign_cores(CoreAssignment::new(&cores, count, &loads))?
        }
        None => context,
    };
    let meter = UsageMeter::start(&context.cluster).await?;
    let context =
        Arc::new(context.start_clock(Clock { start: Instant::now() + Duration::from_millis(20) }));
    context.proxy.start_rate_limit();
    eprintln!("running the load for {} s", scenario.duration_s);
    let degradations = Degradations::new(context.clone(), network, slow_disks);
    let injector = faults::Injector::start(&context, &scenario, degradations);
    let run_load = meter.measure_during(&context, async {
        tokio::join!(
            load.run_streams(context.clock),
            context.clock.sleep_until(scenario.duration_s)
        )
        .0
    });
    let sample_memory = async {
        match &scan {
            Some(scan) => scan.sample_memory(&context, scenario.duration_s).await,
            None => Ok(()),
        }
    };
    let ((history, load_measurements, cpu_samples), ()) =
        tokio::try_join!(run_load, sample_memory)?;
    injector.wait_until_finished().await;
    if let Some(scan) = &scan {
        scan.take_client_image().await?;
    }
    drop(client);

    eprintln!("checking");
    let mut run = RunRecord {
        scenario,
        history,
        events: context.copy_events(),
        initial_images: initial_images.map_or_else(|| read_initial_images(&context.cluster), Ok)?,
        fault_images: Vec::new(),
        final_state: FinalState::default(),
    };
    final_state::wait_until_converged(&context, &mut run).await?;
    injector.stop_tasks().await;
    context.report_exited_nodes();
    let mut measurements = Measurements {
        startup_s,
        key_creation_s,
        key_creation_cpu_us,
        node_peak_rss_bytes: read_node_usage(&context.cluster).peak_rss_bytes,
        ..load_measurements
    };
    if let Some(scan) = &scan {
        scan.plant_secrets(&context, &run).await?;
    }
    context.cluster.kill_all_nodes();
    block_in_place(|| {
        run.events = context.copy_events();
        for node in context.cluster.get_node_ids() {
            let log_path = log_directory.join(format!("node-{node}.log"));
            run.events.alarms.extend(read_alarms(&log_path, node)?);
        }
        measurements.alarm_count = run.events.alarms.len();
        run.fault_images = context.read_fault_images()?;
        let mut analysis = check_run(&run);
        analysis.violations.merge_violations(context.take_violations());
        let scan_summary = scan
            .map(|scan| scan.search_sources(&context, &run, &mut analysis.violations))
            .transpose()?;
        let report = Report::new(&run, &analysis, measurements, scan_summary.unwrap_or_default());
        write_outputs(&output_directory, &run, &analysis, &cpu_samples, !options.no_history)?;
        Ok(report)
    })
}

fn build_environment_hook(
    scan: Option<&Scan>,
    durable_states: DurableStates,
    slow_disks: SlowDisks,
    runtime_directories: RuntimeDirectories,
    sync_delay_ms: u64,
) -> EnvironmentHook {
    let mut variables = vec![(power_loss::DELAY_VARIABLE.to_owned(), sync_delay_ms.to_string())];
    variables.extend(scan.map(Scan::get_tap_variable));
    Arc::new(move |node| {
        [
            durable_states.build_environment(node),
            slow_disks.build_environment(node),
            runtime_directories.build_environment(node),
            variables.clone(),
        ]
        .concat()
    })
}

/// Routes through the proxy and `network` only the traffic that the scenario can affect.
fn build_advertise_hook(
    scenario: &Scenario,
    proxy: Proxy,
    network: PacketNetwork,
) -> AdvertiseHook {
    let partitioned: HashSet<NodeId> = scenario.find_targets(Action::Partition).collect();
    let proxies_peers = !partitioned.is_empty()
        || scenario.cluster.zone_round_trip_ms > 0.0
        || scenario.cluster.node_mbit_s.is_some();
    Arc::new(move |node, listener, address| {
        network.route_node(node, address.ip())?;
        let is_proxied =
            if listener == Listener::Peer { proxies_peers } else { partitioned.contains(&node) };
        if is_proxied { proxy.add_listener(node, address) } else { Ok(address) }
    })
}

/// Nodes append to their logs, so those of an earlier run in the same directory must go.
fn remove_old_logs(log_directory: &Path) -> Result<()> {
    fs::create_dir_all(log_directory)?;
    for entry in fs::read_dir(log_directory)? {
        let entry = entry?;
        if entry
            .file_name()
            .to_str()
            .is_some_and(|name| name.starts_with("node-") && name.ends_with(".log"))
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
