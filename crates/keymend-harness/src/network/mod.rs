//! A private network namespace in which the IP packets of chosen nodes can be delayed or dropped.
//!
//! Each node has its own loopback address. A routing rule sends the packets from that address to a
//! TUN device, and a thread writes them back, so both ends' TCP stacks see the delay or the loss.
//! The packets of other nodes never leave the kernel. See `journal/degraded-nodes.md`.

mod link;
mod queue;

use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keymend_protocol::NodeId;
use parking_lot::Mutex;
use rustix::thread::{UnshareFlags, unshare_unsafe};

use self::link::PacketLink;
pub use self::queue::LinkConditions;
use crate::scenario::{Action, Scenario};

/// The proxy dials from this address. Packets to it bypass the links, so that a proxied connection
/// crosses a node's link once.
pub const PROXY_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// The actions that need the namespace.
const PACKET_ACTIONS: [Action; 3] = [Action::Delay, Action::LosePackets, Action::PartitionOutbound];
/// A node's routing table has this number plus its ID. Lower numbers are reserved.
const ROUTING_TABLE_BASE: u32 = 1000;

/// The outgoing links of the nodes that a packet action names.
#[derive(Clone)]
pub struct PacketNetwork {
    links: Arc<HashMap<NodeId, PacketLink>>,
    routed_nodes: Arc<Mutex<HashSet<NodeId>>>,
}

impl PacketNetwork {
    /// Moves the calling thread into a new network namespace, if `scenario` has a packet action.
    /// Only the threads and processes that it starts afterwards follow.
    pub fn create(scenario: &Scenario) -> Result<Self> {
        let nodes: HashSet<_> =
            PACKET_ACTIONS.into_iter().flat_map(|action| scenario.find_targets(action)).collect();
        let open_links = || {
            if !nodes.is_empty() {
                enter_namespace()?;
            }
            let open_link = |node: &NodeId| {
                let seed = scenario.seed ^ u64::from(node.0) << 32;
                Ok((*node, PacketLink::open(&get_device_name(*node), seed)?))
            };
            nodes.iter().map(open_link).collect::<Result<_>>()
        };
        let links = open_links().context(
            "delay, lose_packets and partition_outbound need CAP_SYS_ADMIN, CAP_NET_ADMIN, \
             /dev/net/tun and iproute2; run as root, or under `unshare --map-root-user`",
        )?;
        Ok(Self { links: Arc::new(links), routed_nodes: Arc::default() })
    }

    /// Routes the packets from `address` through the link of `node`, if it has one.
    pub fn route_node(&self, node: NodeId, address: IpAddr) -> io::Result<()> {
        if !self.links.contains_key(&node) || !self.routed_nodes.lock().insert(node) {
            return Ok(());
        }
        let (device, table) = (get_device_name(node), ROUTING_TABLE_BASE + node.0);
        // `iif lo` excludes the packets that the link has written back.
        run_ip_commands(&format!(
            "link set {device} up mtu {} txqueuelen 10000
             route add default dev {device} table {table}
             rule add priority 2 from {address} iif lo lookup {table}",
            link::MAX_PACKET_BYTES
        ))
        .map_err(io::Error::other)
    }

    /// Changes what happens to the packets that `node` sends from now on, if it has a link.
    pub fn update_conditions(&self, node: NodeId, update: impl FnOnce(&mut LinkConditions)) {
        if let Some(link) = self.links.get(&node) {
            link.update_conditions(update);
        }
    }
}

fn get_device_name(node: NodeId) -> String {
    format!("node{node}")
}

#[allow(unsafe_code, reason = "rustix has no safe `unshare`")]
fn enter_namespace() -> Result<()> {
    // SAFETY: only `UnshareFlags::FILES` can invalidate the descriptors of other threads.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.context("create a network namespace")?;
    // A link carries packets whose source and destination are both loopback addresses.
    for (name, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
        for scope in ["all", "default"] {
            let path = format!("/proc/sys/net/ipv4/conf/{scope}/{name}");
            std::fs::write(&path, value).with_context(|| format!("write {path}"))?;
        }
    }
    run_ip_commands(&format!(
        "link set lo up
         rule add priority 1 to {PROXY_ADDRESS} lookup local
         rule add priority 3 lookup local
         rule delete priority 0"
    ))
}

/// Runs each line of `commands` with `ip(8)`.
fn run_ip_commands(commands: &str) -> Result<()> {
    let mut command = Command::new("ip");
    command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context("run ip")?;
    writeln!(child.stdin.take().expect("stdin is piped"), "{commands}")?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "ip: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

#[cfg(test)]
mod tests;
