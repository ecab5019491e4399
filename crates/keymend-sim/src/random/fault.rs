//! The faults that lose no durable data. Each schedules its own end.

use std::time::Duration;

use keymend_protocol::NodeId;
use keymend_protocol::message::Frame;
use rand::RngExt;

use super::interceptor::{Filter, FrameKind};
use super::profile::{Activity, choose};
use super::{Simulation, note};
use crate::Verdict;
use crate::node_set::NodeSet;

/// A step that has started outlasts the end of the faults.
const MAX_DISK_STEP_TIME: Duration = Duration::from_secs(5);

impl Simulation {
    pub(super) fn start_activity(&mut self, activity: Activity) {
        if self.start_sdk_activity(activity) {
            return;
        }
        let Some(node_id) = self.draw_node(self.list_members()) else { return };
        let duration = self.draw_duration(self.profile.max_fault_duration);
        match activity {
            Activity::Sign => {
                let key_id = self.draw_key();
                self.send_signing(NodeSet::ALL, key_id);
            }
            Activity::Read => self.send_read(),
            Activity::List => self.start_listing(),
            Activity::Create => self.send_creation(),
            Activity::Refresh => self.send_refresh(),
            Activity::RepeatRequest => self.repeat_request(),
            Activity::Burst => self.send_burst(),
            Activity::Crash => self.stop_node(node_id, duration),
            Activity::RestartCluster => self.restart_cluster(),
            Activity::Pause => self.pause_node(node_id, duration),
            Activity::Partition => self.partition_network(duration),
            Activity::FilterFrames => {
                let (senders, recipients) = (self.draw_nodes(0.6), self.draw_nodes(0.6));
                self.add_random_filter(senders, recipients, duration);
            }
            Activity::Disconnect => {
                note!(self, "close links of node {node_id}");
                for peer in self.draw_nodes(0.5).iter() {
                    self.cluster.disconnect_nodes(node_id, peer);
                }
            }
            Activity::FillDisk => {
                note!(self, "fill the disk of node {node_id} for {duration:?}");
                self.cluster.set_disk_full(node_id, true);
                self.schedule(duration, move |simulation| {
                    simulation.cluster.set_disk_full(node_id, false)
                });
            }
            Activity::SlowDisk => self.slow_disk(node_id, duration),
            Activity::SlowPeers => self.slow_peers(node_id, duration),
            Activity::SkewClock => {
                let skew_ms = choose(&mut self.rng, &[-3_600_000, -100_000, 0, 100_000, 3_600_000]);
                note!(self, "skew the clock of node {node_id} by {skew_ms} ms");
                self.cluster.set_clock_skew(node_id, skew_ms);
                // V7: a step of all clocks gives a later dealing a lower version number.
                if self.rng.random() {
                    let skew_ms = choose(&mut self.rng, &[-20_000, 0, 20_000]);
                    note!(self, "skew all clocks by {skew_ms} ms");
                    for node_id in self.cluster.list_running_nodes() {
                        self.cluster.set_clock_skew(node_id, skew_ms);
                    }
                }
            }
            Activity::TakeBackup => {
                let node_ids = self.draw_nodes(0.5);
                self.take_backups(node_ids);
            }
            Activity::LoseDisk => self.lose_disk(NodeSet::ALL),
            Activity::ChangeLayout => self.change_layout(),
            Activity::RetireLayouts => self.retire_layouts(),
            Activity::CancelDestruction => self.cancel_destruction(),
            Activity::SubmitOutdatedProposal => self.submit_outdated_proposal(),
            Activity::RotateLate => self.rotate_late(),
            Activity::ArmTrigger => self.arm_trigger(),
            Activity::AbandonCreation => self.abandon_creation(),
            Activity::ImpairClientLinks => self.impair_client_links(duration),
            Activity::InjectLie => self.replay_message(),
        }
    }

    /// Kills the process or cuts the power, and restarts the node after `duration`.
    pub(super) fn stop_node(&mut self, node_id: NodeId, duration: Duration) {
        let has_power = self.rng.random();
        note!(self, "stop node {node_id} for {duration:?}, has_power: {has_power}");
        if has_power {
            self.cluster.crash_node(node_id)
        } else {
            self.cluster.cut_power(node_id)
        }
        self.schedule(duration, move |simulation| simulation.start_node(node_id));
    }

    /// Starts the node's process, unless it has one or has no disk.
    pub(super) fn start_node(&mut self, node_id: NodeId) {
        if self.cluster.find_node(node_id).is_none() && !self.cluster.is_destroyed(node_id) {
            note!(self, "start node {node_id}");
            self.cluster.restart_node(node_id);
        }
    }

    pub(super) fn restart_cluster(&mut self) {
        for node_id in self.list_members().iter() {
            let duration = self.draw_duration(self.profile.max_fault_duration);
            self.stop_node(node_id, duration);
        }
    }

    pub(super) fn pause_node(&mut self, node_id: NodeId, duration: Duration) {
        note!(self, "pause node {node_id} for {duration:?}");
        let machine_id = self.cluster.get_machine_id(node_id);
        self.cluster.pause_node(node_id);
        self.schedule(duration, move |simulation| {
            simulation.cluster.set_machine_paused(machine_id, false)
        });
    }

    /// Makes each write of the next `duration` take about that long.
    pub(super) fn slow_disk(&mut self, node_id: NodeId, duration: Duration) {
        note!(self, "slow the disk of node {node_id} for {duration:?}");
        self.cluster.set_disk_step_time(node_id, (duration / 2).min(MAX_DISK_STEP_TIME));
        self.schedule(duration, move |simulation| {
            simulation
                .cluster
                .set_disk_step_time(node_id, simulation.profile.options.disk_step_time);
        });
    }

    fn partition_network(&mut self, duration: Duration) {
        let (side, is_one_way) = (self.draw_nodes(0.35), self.rng.random());
        note!(self, "partition nodes {side:?} for {duration:?}, is_one_way: {is_one_way}");
        if is_one_way {
            for recipient in (self.draw_nodes(0.7) - side).iter() {
                side.iter().for_each(|sender| self.cluster.block_direction(sender, recipient));
            }
        } else {
            self.cluster.partition_nodes(&side.iter().collect::<Vec<_>>());
        }
        self.schedule(duration, |simulation| {
            note!(simulation, "heal the partitions");
            simulation.cluster.heal_partitions();
        });
    }

    /// Drops or delays a random selection of frame kinds for `duration`.
    pub(super) fn add_random_filter(
        &mut self,
        senders: NodeSet,
        recipients: NodeSet,
        duration: Duration,
    ) {
        let probability = choose(&mut self.rng, &[0.3, 0.6, 1.0]);
        let kinds =
            FrameKind::ALL.iter().copied().filter(|_| self.rng.random_bool(probability)).collect();
        let verdict = choose(&mut self.rng, &[Verdict::Drop, Verdict::Delay(duration)]);
        self.add_filter(Filter { senders, recipients, kinds, verdict }, duration);
    }

    pub(super) fn add_filter(&mut self, filter: Filter, duration: Duration) {
        note!(self, "apply {filter:?} for {duration:?}");
        let id = self.allocate_id();
        self.interceptor.borrow_mut().filters.insert(id, filter);
        self.schedule(duration, move |simulation| {
            drop(simulation.interceptor.borrow_mut().filters.remove(&id))
        });
    }

    /// A Byzantine node sends an earlier message to every node, or to some.
    fn replay_message(&mut self) {
        let Some(byzantine_node) = self.draw_node(self.checker.byzantine) else { return };
        let Some(bytes) = self.interceptor.borrow_mut().byzantine_nodes.create_replay() else {
            return;
        };
        let probability = choose(&mut self.rng, &[0.5, 1.0]);
        let recipients = self.draw_nodes(probability);
        note!(self, "node {byzantine_node} replays a message to nodes {recipients:?}");
        for recipient in recipients.iter() {
            let frame = Frame::decode(&bytes).expect("an encoded frame decodes");
            self.cluster.inject_message(byzantine_node, recipient, frame.message);
        }
    }
}
