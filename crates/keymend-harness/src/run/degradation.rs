//! Executes the faults that leave a node running, but slow or partly unreachable, until `heal`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use keymend_protocol::NodeId;
use parking_lot::Mutex;

use super::RunContext;
use super::slow_disk::SlowDisks;
use super::throttle::CpuThrottle;
use crate::events::EventKind;
use crate::network::{LinkConditions, PacketNetwork};
use crate::scenario::{Action, Fault};

/// The degradations that are in force. They outlast a restart or a replacement of the node.
pub struct Degradations {
    context: Arc<RunContext>,
    network: PacketNetwork,
    slow_disks: SlowDisks,
    /// Each degraded node, with its throttle if it has one.
    nodes: Mutex<HashMap<NodeId, Option<CpuThrottle>>>,
}

impl Degradations {
    pub fn new(context: Arc<RunContext>, network: PacketNetwork, slow_disks: SlowDisks) -> Self {
        Self { context, network, slow_disks, nodes: Mutex::default() }
    }

    /// Applies `fault` to `node`, in place of an earlier fault with the same action.
    pub fn degrade_node(&self, node: NodeId, fault: &Fault) -> Result<()> {
        let convert_ms = |value: Option<f64>| Duration::from_secs_f64(value.unwrap_or(0.0) / 1e3);
        let convert_percent = |value: Option<f64>| value.unwrap_or(0.0) / 100.0;
        self.context.record_fault(node, fault);
        self.context.record_event(node, EventKind::Degraded);
        let mut nodes = self.nodes.lock();
        let throttle = nodes.entry(node).or_default();
        match fault.action {
            Action::Delay => self.network.update_conditions(node, |conditions| {
                conditions.delay = convert_ms(fault.delay_ms);
                conditions.jitter = convert_ms(fault.jitter_ms);
            }),
            Action::LosePackets => self.network.update_conditions(node, |conditions| {
                conditions.loss_fraction = convert_percent(fault.loss_percent);
            }),
            Action::PartitionOutbound => {
                self.context.update_condition(node, |condition| condition.is_partitioned = true);
                self.network.update_conditions(node, |conditions| conditions.is_partitioned = true);
            }
            Action::ThrottleCpu => {
                drop(throttle.take());
                let cpu_fraction = convert_percent(fault.cpu_percent);
                *throttle = Some(CpuThrottle::start(self.context.clone(), node, cpu_fraction)?);
            }
            Action::SlowDisk => self.slow_disks.set_delay(node, convert_ms(fault.sync_delay_ms))?,
            action => bail!("{action} is not a degradation"),
        }
        Ok(())
    }

    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.nodes.lock().contains_key(&node)
    }

    /// Ends every degradation of `node`.
    pub fn heal_node(&self, node: NodeId) -> Result<()> {
        let throttle = self.nodes.lock().remove(&node);
        drop(throttle);
        self.network.update_conditions(node, |conditions| *conditions = LinkConditions::default());
        self.slow_disks.set_delay(node, Duration::ZERO)
    }
}
