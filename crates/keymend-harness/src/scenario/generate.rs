//! Random scenarios that a correct cluster passes.

use std::collections::BTreeMap;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::{
    Action, ClusterSettings, Expectations, Fault, KeyDistribution, KeySettings, Operation,
    RecoveryTrigger, Scenario, Stream,
};

/// The time that a recovery takes under `max_repair_rate`.
const THROTTLED_RECOVERY_S: f64 = 1.5;
/// Lets the nodes recover before the next episode, so that only intended losses overlap.
const QUIET_PERIOD_S: f64 = 4.0;
/// After a restart of many more nodes, 8 cores need over 3 s for the ECDSA setups of all pairs.
const MAX_RESTARTED_NODE_COUNT: usize = 16;

/// Returns the scenario of `seed`: a few episodes of overlapping faults under a mix of streams.
pub fn generate_scenario(seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let node_count =
        *[5, 6, 7, 9, 10, 12, 16, 20, 24, 65].choose(&mut rng).expect("the list is not empty");
    let key_count = rng.random_range(2..=40) * 100;
    let share_count = key_count as f64 * 5.0 / f64::from(node_count);
    let cluster = ClusterSettings {
        node_count,
        zone_count: rng.random_range(3..=node_count.min(6)),
        zone_round_trip_ms: if rng.random_bool(0.25) {
            rng.random_range(2..=50).into()
        } else {
            0.0
        },
        max_repair_rate: rng
            .random_bool(0.6)
            .then_some((share_count / THROTTLED_RECOVERY_S) as u32),
        node_mbit_s: None,
        cores_per_node: None,
        node_settings: toml::Table::new(),
    };
    let scheme_count = rng.random_range(1..=3);
    let schemes = Scheme::ALL.into_iter().sample(&mut rng, scheme_count);
    let schemes: BTreeMap<_, _> = schemes
        .into_iter()
        .map(|scheme| (scheme, f64::from(rng.random_range(1..10)) / 10.0))
        .collect();
    let scenario = Scenario {
        seed,
        duration_s: 0.0,
        cluster,
        keys: KeySettings {
            count: key_count,
            schemes,
            hottest: None,
            imported_count: None,
            scan_maintenance: false,
            deal_offline: false,
        },
        streams: Vec::new(),
        faults: Vec::new(),
        expect: Expectations {
            max_latency_ms: Some(300.0),
            max_recovery_s: Some(10.0),
            min_best_effort_rate: None,
            min_timely_signature_rate: None,
            lost_keys_held_by: None,
        },
    };
    let mut generator = Generator { rng, scenario, now_s: 1.0, recovered_nodes: Vec::new() };
    for _ in 0..generator.rng.random_range(1..=3) {
        generator.add_episode();
        generator.now_s += QUIET_PERIOD_S;
    }
    if generator.rng.random_bool(0.3) {
        generator.add_triple_loss();
        generator.now_s += QUIET_PERIOD_S;
    }
    generator.scenario.duration_s = generator.now_s.ceil();
    generator.add_streams();
    generator.add_contention();
    generator.scenario
}

struct Generator {
    rng: Xoshiro256PlusPlus,
    scenario: Scenario,
    /// The time of the last fault.
    now_s: f64,
    /// The nodes whose first recovery has passed.
    recovered_nodes: Vec<NodeId>,
}

impl Generator {
    /// Impairs several nodes at once, and removes at most 2 shares of any key.
    fn add_episode(&mut self) {
        let [first, second, third] = self.draw_nodes();
        let can_trigger = self.scenario.cluster.max_repair_rate.is_some()
            && !self.recovered_nodes.contains(&first);
        match self.rng.random_range(0..7) {
            0 | 1 if can_trigger => self.add_interrupted_recovery(first, second),
            2 => {
                let zone = self.scenario.cluster.get_zone(first);
                let cluster = &self.scenario.cluster;
                let nodes: Vec<_> =
                    cluster.list_nodes().filter(|node| cluster.get_zone(*node) == zone).collect();
                let actions = self.draw_actions(true);
                self.interleave_actions(vec![(nodes, actions)]);
            }
            5 => self.add_outage(),
            6 => {
                let nodes = vec![first, second];
                self.add_fault(Action::SnapshotDisk, nodes.clone());
                self.now_s += QUIET_PERIOD_S;
                let actions = &[Action::Kill, Action::RestoreDisk, Action::Restart];
                self.interleave_actions(vec![(nodes, actions)]);
            }
            kind => {
                let mut sequences = vec![
                    (vec![first], self.draw_actions(true)),
                    (vec![second], self.draw_actions(true)),
                ];
                if kind == 3 {
                    sequences.push((vec![third], self.draw_actions(false)));
                }
                self.interleave_actions(sequences);
            }
        }
    }

    /// Stops 3 or more nodes, or the whole cluster, without losing a share.
    fn add_outage(&mut self) {
        let max_count = MAX_RESTARTED_NODE_COUNT.min(self.scenario.cluster.node_count as usize);
        let count =
            if self.rng.random() { max_count } else { self.rng.random_range(3..=max_count) };
        let nodes = self.scenario.cluster.list_nodes().sample(&mut self.rng, count);
        let actions = self.draw_actions(false);
        self.interleave_actions(vec![(nodes, actions)]);
    }

    /// Hits the recovering node or a helper in the middle of a recovery.
    fn add_interrupted_recovery(&mut self, node: NodeId, helper: NodeId) {
        self.interleave_actions(vec![(vec![node], &[Action::Destroy, Action::Replace])]);
        let target = if self.rng.random() { node } else { helper };
        let pairs = [
            [Action::Kill, Action::Restart],
            [Action::Destroy, Action::Replace],
            [Action::Pause, Action::Resume],
            [Action::Partition, Action::Heal],
        ];
        let [action, undo] = *pairs.choose(&mut self.rng).expect("the list is not empty");
        let trigger =
            RecoveryTrigger { node, fraction: f64::from(self.rng.random_range(1..=6)) / 10.0 };
        self.scenario
            .faults
            .push(Fault { when_recovered: Some(trigger), ..Fault::new(action, vec![target]) });
        self.now_s += 2.0 * THROTTLED_RECOVERY_S;
        self.add_fault(undo, vec![target]);
        self.recovered_nodes.push(target);
    }

    /// Destroys 3 disks before it replaces any.
    fn add_triple_loss(&mut self) {
        let mut nodes = self.draw_nodes();
        for action in [Action::Destroy, Action::Replace] {
            nodes.shuffle(&mut self.rng);
            nodes.into_iter().for_each(|node| self.add_fault(action, vec![node]));
        }
        self.scenario.expect.lost_keys_held_by = Some(nodes.into());
    }

    fn draw_actions(&mut self, may_lose_shares: bool) -> &'static [Action] {
        use Action::*;
        const SEQUENCES: [&[Action]; 9] = [
            &[Kill, Restart],
            &[PowerLoss, Restart],
            &[Pause, Resume],
            &[Partition, Heal],
            &[Destroy, Replace],
            &[Pause, Destroy, Replace],
            &[Destroy, Replace, Kill, Restart],
            &[SnapshotDisk, Kill, RestoreDisk, Restart],
            &[Kill, CorruptDisk, Restart],
        ];
        SEQUENCES[self.rng.random_range(0..if may_lose_shares { SEQUENCES.len() } else { 4 })]
    }

    fn interleave_actions(&mut self, mut sequences: Vec<(Vec<NodeId>, &'static [Action])>) {
        self.recovered_nodes.extend(sequences.iter().flat_map(|(nodes, _)| nodes));
        while let Some((nodes, actions)) =
            sequences.iter_mut().filter(|(_, actions)| !actions.is_empty()).choose(&mut self.rng)
        {
            let action = *actions.split_off_first().expect("the filter excludes empty sequences");
            self.add_fault(action, nodes.clone());
        }
    }

    fn add_fault(&mut self, action: Action, nodes: Vec<NodeId>) {
        let gap_s =
            *[0.05, 0.1, 0.3, 0.7, 1.5].choose(&mut self.rng).expect("the list is not empty");
        self.now_s = ((self.now_s + gap_s) * 100.0).round() / 100.0;
        self.scenario.faults.push(Fault { at_s: Some(self.now_s), ..Fault::new(action, nodes) });
    }

    fn draw_nodes(&mut self) -> [NodeId; 3] {
        let nodes: Vec<_> = self.scenario.cluster.list_nodes().collect();
        nodes.sample_array(&mut self.rng).expect("a cluster has at least 5 nodes")
    }

    fn add_streams(&mut self) {
        use KeyDistribution::*;
        self.add_stream(Operation::Sign, 50..300, &[Zipf, Uniform, Sequential]);
        if self.rng.random() {
            self.add_stream(Operation::Sign, 20..100, &[HeldBy, Recent]);
        }
        if self.rng.random() {
            let batch_size = self.rng.random_range(2..=64);
            self.add_stream(Operation::Sign, 1..4, &[Zipf, Uniform]).batch_size = batch_size;
        }
        if self.rng.random() {
            let start_s = self.rng.random_range(0..self.scenario.duration_s as u32).into();
            let burst = self.add_stream(Operation::Sign, 300..900, &[Zipf, HeldBy]);
            (burst.start_s, burst.end_s) = (start_s, Some(start_s + 0.5));
        }
        for (operation, rates) in [
            (Operation::GetKey, 10..100),
            (Operation::CreateKey, 5..60),
            (Operation::RefreshKey, 10..150),
            (Operation::RefreshKey, 5..30),
        ] {
            if self.rng.random_bool(0.6) {
                let batch_size =
                    if self.rng.random_bool(0.2) { self.rng.random_range(2..=50) } else { 1 };
                let stream =
                    self.add_stream(operation, rates, &[Uniform, Sequential, Zipf, Recent, HeldBy]);
                (stream.batch_size, stream.rate) = (batch_size, stream.rate / batch_size as f64);
            }
        }
    }

    /// Adds bursts that start with a fault, an overloading client, derivation and limited links.
    fn add_contention(&mut self) {
        use KeyDistribution::*;
        for _ in 0..self.rng.random_range(0..=2) {
            self.add_stream_at_fault(300..900, &[Zipf, HeldBy], 1.0);
        }
        for stream in &mut self.scenario.streams {
            stream.derivation = stream.operation == Operation::Sign && self.rng.random_bool(0.3);
            stream.client = self.rng.random_bool(0.2).then(|| "second".into());
        }
        if self.rng.random_bool(0.3) {
            let batch_size = self.rng.random_range(50..=250);
            let stream = self.add_stream_at_fault(20..100, &[Uniform, Zipf], 3.0);
            (stream.batch_size, stream.best_effort) = (batch_size, true);
            stream.client = Some("bulk".into());
        }
        if self.rng.random_bool(0.3) {
            // 2,000 ECDSA signatures per second of 120 KB per signer are 1,920 Mbit/s.
            self.scenario.cluster.node_mbit_s = Some(self.rng.random_range(2000..5000).into());
        }
        if self.rng.random_bool(0.3) {
            self.add_best_effort_floor();
        }
    }

    /// Expects a small best-effort rate, which one stream reaches alone in the last quiet period.
    fn add_best_effort_floor(&mut self) {
        let start_s = self.scenario.duration_s - 1.0;
        let stream = self.add_stream(Operation::Sign, 100..200, &[KeyDistribution::Uniform]);
        (stream.start_s, stream.best_effort, stream.client) =
            (start_s, true, Some("background".into()));
        let expect = &mut self.scenario.expect;
        expect.min_best_effort_rate = expect.lost_keys_held_by.is_none().then_some(10.0);
    }

    /// Adds a signing stream that starts with a random fault. `held_by` means that fault's nodes.
    fn add_stream_at_fault(
        &mut self,
        rates: std::ops::Range<u32>,
        distributions: &[KeyDistribution],
        duration_s: f64,
    ) -> &mut Stream {
        let faults = self
            .scenario
            .faults
            .iter()
            .filter_map(|fault| Some((fault.at_s?, fault.nodes.clone())));
        let (start_s, nodes) =
            faults.choose(&mut self.rng).expect("each episode has a timed fault");
        let stream = self.add_stream(Operation::Sign, rates, distributions);
        (stream.start_s, stream.end_s) = (start_s, Some(start_s + duration_s));
        stream.message_bytes = [32, 1200];
        if stream.key_distribution == KeyDistribution::HeldBy {
            stream.nodes = nodes;
        }
        stream
    }

    fn add_stream(
        &mut self,
        operation: Operation,
        rates: std::ops::Range<u32>,
        distributions: &[KeyDistribution],
    ) -> &mut Stream {
        let key_distribution = *distributions.choose(&mut self.rng).expect("the list is not empty");
        let has_scheme = self.rng.random_bool(0.2);
        let stream = Stream {
            operation,
            start_s: 0.0,
            end_s: Some(self.scenario.duration_s),
            rate: self.rng.random_range(rates).into(),
            key_distribution,
            zipf_exponent: (key_distribution == KeyDistribution::Zipf)
                .then(|| f64::from(self.rng.random_range(6..=15)) / 10.0),
            nodes: if key_distribution == KeyDistribution::HeldBy {
                self.scenario.faults[0].nodes.clone()
            } else {
                Vec::new()
            },
            scheme: self
                .scenario
                .keys
                .schemes
                .keys()
                .copied()
                .choose(&mut self.rng)
                .filter(|_| has_scheme),
            batch_size: 1,
            end_rate: None,
            client: None,
            client_count: None,
            connects_at_start: false,
            best_effort: false,
            derivation: false,
            message_bytes: *[[32, 1200], [0, 64], [32, 32], [1000, 65_536]]
                .choose(&mut self.rng)
                .expect("the list is not empty"),
        };
        self.scenario.streams.push_mut(stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generates_valid_scenarios_with_every_process_disk_and_network_fault() {
        let mut actions = std::collections::BTreeSet::new();
        for seed in 0..200 {
            let scenario = generate_scenario(seed);
            assert_eq!(
                Scenario::parse_text(&toml::to_string(&scenario).unwrap()).unwrap(),
                scenario,
                "seed {seed}"
            );
            actions.extend(scenario.faults.iter().map(|fault| fault.action.to_string()));
        }
        assert_eq!(actions.len(), 12, "{actions:?}");
    }

    #[test]
    fn generates_each_kind_of_contention() {
        let scenarios: Vec<_> = (0..20).map(generate_scenario).collect();
        let text: String =
            scenarios.iter().map(|scenario| toml::to_string(scenario).unwrap()).collect();
        for field in ["node_mbit_s", "client", "best_effort", "min_best_effort_rate", "derivation"]
        {
            assert!(text.contains(&format!("\n{field} = ")), "{field}");
        }
        assert!(scenarios.iter().any(|Scenario { streams, faults, .. }| {
            let mut bursts = streams.iter().filter(|stream| stream.rate >= 300.0);
            bursts.any(|burst| faults.iter().any(|fault| fault.at_s == Some(burst.start_s)))
        }));
    }
}
