//! Rejects scenarios that cannot run.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use keymend_protocol::NodeId;
use keymend_protocol::api::MAX_MESSAGE_BYTES;

use super::{Action, Fault, KeyDistribution, Operation, Scenario, Stream};

const MAX_NODE_COUNT: u32 = 10_000;
/// The SDK splits a batch that exceeds the limit of a node.
const MAX_BATCH_SIZE: usize = 1_000_000;
const MAX_CLIENT_COUNT: usize = 100_000;
const MAX_TIME_S: f64 = 86_400.0;

pub(super) fn validate_scenario(scenario: &Scenario) -> Result<()> {
    let Scenario { cluster, keys, expect, .. } = scenario;
    check_range("duration_s", scenario.duration_s, 0.0, MAX_TIME_S)?;
    check_range("cluster.node_count", cluster.node_count, 5, MAX_NODE_COUNT)?;
    check_range("cluster.zone_count", cluster.zone_count, 3, MAX_NODE_COUNT)?;
    check_range("cluster.zone_round_trip_ms", cluster.zone_round_trip_ms, 0.0, 10_000.0)?;
    check_range("cluster.max_repair_rate", cluster.max_repair_rate.unwrap_or(1), 1, u32::MAX)?;
    check_range("cluster.node_mbit_s", cluster.node_mbit_s.unwrap_or(1.0), 0.001, 1e6)?;
    check_range("cluster.cores_per_node", cluster.cores_per_node.unwrap_or(1), 1, 1024)?;
    for (scheme, weight) in &keys.schemes {
        check_range(&format!("keys.schemes.{scheme}"), *weight, 0.0, 1e9)?;
    }
    ensure!(keys.schemes.values().sum::<f64>() > 0.0, "keys.schemes has no positive weight");
    ensure!(
        !keys.deal_offline || keys.imported_count.is_none(),
        "keys.deal_offline excludes keys.imported_count"
    );
    check_range("expect.max_latency_ms", expect.max_latency_ms.unwrap_or(0.0), 0.0, 1e9)?;
    check_range("expect.max_recovery_s", expect.max_recovery_s.unwrap_or(0.0), 0.0, 1e9)?;
    let min_timely_rate = expect.min_timely_signature_rate.unwrap_or(0.0);
    check_range("expect.min_timely_signature_rate", min_timely_rate, 0.0, 1e9)?;
    if let Some(rate) = expect.min_best_effort_rate {
        check_range("expect.min_best_effort_rate", rate, 0.0, 1e9)?;
        ensure!(
            scenario.measure_best_effort_s() > 0.0,
            "expect.min_best_effort_rate is set, but no load has best_effort"
        );
    }

    let mut nodes: BTreeSet<NodeId> = cluster.list_nodes().collect();
    for node in scenario.find_targets(Action::AddNodes) {
        check_range("the node of add_nodes", node.0, 1, MAX_NODE_COUNT)?;
        ensure!(nodes.insert(node), "add_nodes names node {node}, which already exists");
    }
    check_nodes(&nodes, expect.lost_keys_held_by.as_deref().unwrap_or_default())
        .context("expect.lost_keys_held_by")?;
    for (index, stream) in scenario.streams.iter().enumerate() {
        validate_stream(scenario, &nodes, stream).with_context(|| format!("load {}", index + 1))?;
    }
    for (index, fault) in scenario.faults.iter().enumerate() {
        validate_fault(scenario, &nodes, fault).with_context(|| format!("fault {}", index + 1))?;
    }
    Ok(())
}

fn validate_stream(scenario: &Scenario, nodes: &BTreeSet<NodeId>, stream: &Stream) -> Result<()> {
    let end_s = stream.end_s.unwrap_or(scenario.duration_s);
    check_range("end_s", end_s, 0.0, MAX_TIME_S)?;
    check_range("start_s", stream.start_s, 0.0, end_s)?;
    check_range("rate", stream.rate, 0.0, 1e7)?;
    check_range("end_rate", stream.end_rate.unwrap_or(0.0), 0.0, 1e7)?;
    check_range("zipf_exponent", stream.zipf_exponent.unwrap_or(1.0), 0.0, 100.0)?;
    check_range("batch_size", stream.batch_size, 1, MAX_BATCH_SIZE)?;
    ensure!(
        !stream.connects_at_start || stream.client.is_some(),
        "connects_at_start needs a client name"
    );
    check_range("client_count", stream.client_count.unwrap_or(1), 1, MAX_CLIENT_COUNT)?;
    check_range("message_bytes[1]", stream.message_bytes[1], 0, MAX_MESSAGE_BYTES)?;
    check_range("message_bytes[0]", stream.message_bytes[0], 0, stream.message_bytes[1])?;
    check_nodes(nodes, &stream.nodes)?;
    if stream.operation == Operation::CreateKey {
        return Ok(());
    }
    ensure!(
        stream.key_distribution != KeyDistribution::HeldBy || !stream.nodes.is_empty(),
        "key_distribution is held_by, but nodes is empty"
    );
    ensure!(
        stream.key_distribution != KeyDistribution::Hottest || scenario.keys.hottest.is_some(),
        "key_distribution is hottest, but keys.hottest is missing"
    );
    let is_selected =
        |(scheme, count)| count > 0 && stream.scheme.is_none_or(|selected| selected == scheme);
    ensure!(
        stream.key_distribution == KeyDistribution::Recent
            || scenario.keys.split_count(scenario.keys.count).into_iter().any(is_selected),
        "[keys] creates no key of scheme {}",
        stream.scheme.map_or("any", |scheme| scheme.get_name())
    );
    Ok(())
}

fn validate_fault(scenario: &Scenario, nodes: &BTreeSet<NodeId>, fault: &Fault) -> Result<()> {
    match (fault.at_s, fault.when_recovered) {
        (Some(at_s), None) => check_range("at_s", at_s, 0.0, MAX_TIME_S)?,
        (None, Some(trigger)) => {
            check_nodes(nodes, &[trigger.node])?;
            check_range("when_recovered.fraction", trigger.fraction, 0.0, 1.0)?;
        }
        _ => bail!("exactly one of at_s and when_recovered is required"),
    }
    if fault.action.is_client_change() {
        ensure!(fault.nodes.is_empty(), "{} takes no nodes", fault.action);
    } else {
        ensure!(!fault.nodes.is_empty() || fault.action == Action::Heal, "nodes is empty");
    }
    validate_parameters(fault)?;
    if fault.action == Action::RestoreDisk {
        for node in &fault.nodes {
            ensure!(
                scenario.find_targets(Action::SnapshotDisk).any(|other| other == *node),
                "restore_disk names node {node}, which no snapshot_disk names"
            );
        }
    }
    check_nodes(nodes, &fault.nodes)
}

/// Requires the parameters of the fault's action, and rejects those of other actions.
fn validate_parameters(fault: &Fault) -> Result<()> {
    let max_ms = MAX_TIME_S * 1e3;
    let jitter_ms = fault.jitter_ms.or((fault.action == Action::Delay).then_some(0.0));
    for (name, value, action, [min, max]) in [
        ("delay_ms", fault.delay_ms, Action::Delay, [0.0, max_ms]),
        ("jitter_ms", jitter_ms, Action::Delay, [0.0, max_ms]),
        ("loss_percent", fault.loss_percent, Action::LosePackets, [0.0, 100.0]),
        ("cpu_percent", fault.cpu_percent, Action::ThrottleCpu, [1.0, 100.0]),
        ("sync_delay_ms", fault.sync_delay_ms, Action::SlowDisk, [0.0, max_ms]),
    ] {
        match (value, fault.action == action) {
            (Some(value), true) => check_range(name, value, min, max)?,
            (Some(_), false) => bail!("{name} is a parameter of {action}, not of {}", fault.action),
            (None, true) => bail!("{action} requires {name}"),
            (None, false) => {}
        }
    }
    Ok(())
}

fn check_nodes(existing: &BTreeSet<NodeId>, nodes: &[NodeId]) -> Result<()> {
    let mut seen = BTreeSet::new();
    for node in nodes {
        ensure!(existing.contains(node), "node {node} is not in the cluster");
        ensure!(seen.insert(node), "node {node} is repeated");
    }
    Ok(())
}

fn check_range<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    min: T,
    max: T,
) -> Result<()> {
    ensure!(min <= value && value <= max, "{name} is {value}, expected {min} to {max}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const BRIEF: &str = include_str!("../../../../scenarios/brief.toml");

    #[test]
    fn accepts_every_scenario_of_the_repository() {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        let entries = walkdir::WalkDir::new(directory).into_iter();
        let paths = (entries.map(|entry| entry.unwrap().into_path()))
            .filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
        let scenarios: Vec<_> = paths.map(|path| Scenario::read_file(&path).unwrap()).collect();
        assert!(scenarios.len() > 30);
    }

    #[test]
    fn ignores_byte_order_mark_and_crlf() {
        let text = format!("\u{feff}{}", BRIEF.replace('\n', "\r\n"));
        assert_eq!(Scenario::parse_text(&text).unwrap(), Scenario::parse_text(BRIEF).unwrap());
    }

    #[test]
    fn names_the_invalid_field_and_value() {
        for (valid, invalid, expected) in [
            ("zone_count = 6", "zone_count = 2", "cluster.zone_count is 2"),
            ("rate = 4000", "rate = nan", "load 1: rate is NaN"),
            ("rate = 4000", "rat = 4000", "unknown field `rat`"),
            ("[32, 1200]", "[32, 8]", "message_bytes[0] is 32"),
            ("\"zipf\"", "\"held_by\"", "nodes is empty"),
            ("\"zipf\"", "\"hottest\"", "keys.hottest is missing"),
            ("max_latency_ms", "min_best_effort_rate", "no load has best_effort"),
            ("nodes = [7]", "nodes = [49]", "fault 1: node 49"),
            ("at_s = 8.0", "", "exactly one of at_s and when_recovered"),
            ("\"replace\"", "\"restore_disk\"", "no snapshot_disk"),
            ("\"replace\"", "\"delay\"", "delay requires delay_ms"),
            ("\"replace\"", "\"kill\"\njitter_ms = 1", "jitter_ms is a parameter of delay"),
            ("\"replace\"", "\"lose_packets\"\nloss_percent = 101", "loss_percent is 101"),
            ("\"replace\"", "\"throttle_cpu\"\ncpu_percent = 0", "cpu_percent is 0"),
            ("\"replace\"", "\"slow_disk\"\nsync_delay_ms = -1", "sync_delay_ms is -1"),
            ("\"replace\"", "\"enroll_client\"", "enroll_client takes no nodes"),
            ("batch_size = 1", "client_count = 0", "client_count is 0"),
            ("zone_count = 6", "zone_count = 6\ncores_per_node = 0", "cores_per_node is 0"),
        ] {
            let error = Scenario::parse_text(&BRIEF.replace(valid, invalid)).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
