//! The HTTPS API of the nodes of a [`Cluster`], on a [`Network`] that the real SDK uses.

mod server;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keymend_client::{Client, ClientOptions};
use keymend_protocol::NodeId;
use keymend_sim_network::{Link, Network};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use self::server::{Call, CallContext, NodeServer, SentRequest};
use crate::node_set::NodeSet;
use crate::{Cluster, MachineId};

/// One server for each machine that has a process. Its methods need a Tokio runtime with a paused clock.
pub struct ApiServers {
    network: Network,
    servers: BTreeMap<MachineId, NodeServer>,
    sender: UnboundedSender<Call>,
    receiver: UnboundedReceiver<Call>,
    calls: Vec<Call>,
}

impl ApiServers {
    /// `seed` determines the random choices of clients and their links.
    pub fn new(cluster: &Cluster, seed: u64) -> Self {
        let system_time = SystemTime::UNIX_EPOCH + Duration::from_millis(cluster.get_unix_ms());
        let (network, (sender, receiver)) = (Network::new(seed, system_time), unbounded_channel());
        Self { network, servers: BTreeMap::new(), sender, receiver, calls: Vec::new() }
    }

    /// Returns a client with the operators' state and the key of the cluster's default client.
    pub fn create_client(&self, cluster: &Cluster) -> Client {
        let (state, key) = (cluster.get_cluster_state().clone(), cluster.get_client_key().clone());
        let environment = Arc::new(self.network.clone());
        Client::with_environment(state, Some(key), ClientOptions::default(), environment)
    }

    /// Sets the path between the clients and `node_id`. The links between nodes belong to the [`Cluster`].
    pub fn set_client_link(&self, node_id: NodeId, link: Link) {
        self.network.set_link(get_address(node_id), link);
    }

    /// Starts and stops servers, and passes requests to the nodes and their answers to the servers.
    pub fn serve_calls(&mut self, cluster: &mut Cluster) {
        self.serve_calls_with_lies(cluster, NodeSet::default());
    }

    /// Like [`Self::serve_calls`], but `lying_nodes` falsify results. Returns the new requests.
    pub(crate) fn serve_calls_with_lies(
        &mut self,
        cluster: &mut Cluster,
        lying_nodes: NodeSet,
    ) -> Vec<SentRequest> {
        let mut previous = std::mem::take(&mut self.servers);
        for (node_id, record) in cluster.get_cluster_state().get_nodes() {
            let Some(node) = cluster.find_node(*node_id) else { continue };
            let machine_id = cluster.get_machine_id(*node_id);
            let server = previous.remove(&machine_id).unwrap_or_else(|| {
                let address = get_address(*node_id);
                self.network.set_host(&record.api_address, &[address], Duration::ZERO);
                let listener = self.network.bind_listener(address);
                NodeServer::start(cluster, *node_id, listener, self.sender.clone())
            });
            server.set_warming_up(node.is_warming_up());
            self.servers.insert(machine_id, server);
        }
        let mut context = CallContext { cluster, lying_nodes, sent_requests: Vec::new() };
        self.calls.extend(std::iter::from_fn(|| self.receiver.try_recv().ok()));
        self.calls.retain_mut(|is_pending| is_pending(&mut context));
        context.sent_requests
    }
}

fn get_address(node_id: NodeId) -> SocketAddr {
    (Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + node_id.0), 7400).into()
}
