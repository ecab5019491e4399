//! The faults that leave nodes running, but slow or lossy. Each schedules its own end.

use std::time::Duration;

use keymend_protocol::NodeId;
use rand::RngExt;

use super::profile::{Activity, choose};
use super::{Simulation, note};
use crate::node_set::NodeSet;
use crate::{AuditTiming, OutboundFaults};

/// A throttled process runs for a part of each such period.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);
/// Bounds the events of one throttle.
const MAX_THROTTLE_PERIOD_COUNT: u32 = 100;

impl Simulation {
    /// Gives `node_id`, and often other nodes, one or more kinds of slowness, and signs meanwhile.
    pub(super) fn slow_peers(&mut self, node_id: NodeId, duration: Duration) {
        let probability = choose(&mut self.rng, &[0.0, 0.35, 1.0]);
        let node_ids = self.draw_nodes(probability) | NodeSet::from(node_id);
        let faults: [fn(&mut Self, NodeId, Duration); 4] =
            [Self::slow_network, Self::slow_cpu, Self::slow_disk, Self::slow_audit_volume];
        let first_index = self.rng.random_range(0..faults.len());
        for (index, start_fault) in faults.into_iter().enumerate() {
            if index == first_index || self.rng.random_bool(0.25) {
                node_ids.iter().for_each(|node_id| start_fault(self, node_id, duration));
            }
        }
        for _ in 0..3 {
            let delay = self.draw_duration(duration);
            self.schedule(delay, |simulation| simulation.start_activity(Activity::Sign));
        }
    }

    /// Ends the slowness of the network, the workers and the audit volume of `node_id`.
    pub(super) fn restore_speed(&mut self, node_id: NodeId) {
        self.cluster.set_outbound_faults(node_id, OutboundFaults::default());
        self.cluster.set_job_time(node_id, self.profile.options.job_time);
        self.cluster.set_audit_timing(node_id, self.profile.options.audit_timing);
    }

    /// Delays or loses only what the node sends.
    fn slow_network(&mut self, node_id: NodeId, duration: Duration) {
        let (delay_ms, loss_probability) =
            choose(&mut self.rng, &[(30, 0.0), (150, 0.0), (700, 0.0), (0, 0.1), (150, 0.5)]);
        let faults = OutboundFaults { delay: Duration::from_millis(delay_ms), loss_probability };
        note!(self, "give node {node_id} {faults:?} for {duration:?}");
        self.cluster.set_outbound_faults(node_id, faults);
        self.schedule(duration, move |simulation| simulation.restore_speed(node_id));
    }

    /// Slows the node's workers, or stops its whole process for 90% of the time.
    fn slow_cpu(&mut self, node_id: NodeId, duration: Duration) {
        if self.rng.random() {
            let job_time = Duration::from_millis(choose(&mut self.rng, &[10, 100]));
            note!(self, "the jobs of node {node_id} take {job_time:?} for {duration:?}");
            self.cluster.set_job_time(node_id, job_time);
            return self.schedule(duration, move |simulation| simulation.restore_speed(node_id));
        }
        let period_count = duration.div_duration_f64(THROTTLE_PERIOD).ceil() as u32;
        for index in 0..period_count.min(MAX_THROTTLE_PERIOD_COUNT) {
            self.schedule(index * THROTTLE_PERIOD, move |simulation| {
                simulation.pause_node(node_id, THROTTLE_PERIOD * 9 / 10)
            });
        }
    }

    /// The times lie on both sides of the 100 ms and the 3 s for which outputs wait.
    fn slow_audit_volume(&mut self, node_id: NodeId, duration: Duration) {
        let [write_time, sync_time] = [[0, 0, 40, 150, 4_000], [0, 40, 90, 150, 4_000]]
            .map(|times_ms| Duration::from_millis(choose(&mut self.rng, &times_ms)));
        let timing = AuditTiming { write_time, sync_time };
        note!(self, "give node {node_id} {timing:?} for {duration:?}");
        self.cluster.set_audit_timing(node_id, timing);
        self.schedule(duration, move |simulation| simulation.restore_speed(node_id));
    }
}
