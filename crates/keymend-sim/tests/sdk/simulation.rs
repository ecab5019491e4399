//! Connects the real SDK to the nodes of a [`Cluster`] through a [`Network`], in one virtual time.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keymend_client::{Client, ClientOptions};
use keymend_protocol::NodeId;
use keymend_sim::{Cluster, MachineId};
use keymend_sim_network::{Link, Network};
use tokio::sync::mpsc::unbounded_channel;

use crate::server::NodeServer;

/// The resolution of Tokio's timers. A request waits up to this long for its node, and so does its answer.
const TICK: Duration = Duration::from_millis(1);

pub struct Simulation {
    cluster: RefCell<Cluster>,
    network: Network,
}

impl Simulation {
    /// Runs `test` while `cluster` runs. `seed` determines the random choices of clients and their links.
    pub fn run_test<T>(cluster: Cluster, seed: u64, test: impl AsyncFnOnce(&Self) -> T) -> T {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            let system_time = SystemTime::UNIX_EPOCH + Duration::from_millis(cluster.get_unix_ms());
            let simulation =
                Self { cluster: cluster.into(), network: Network::new(seed, system_time) };
            tokio::select! {
                biased;
                () = simulation.run_cluster() => unreachable!("the cluster runs without end"),
                output = test(&simulation) => output,
            }
        })
    }

    /// A method of the result that waits would advance only the nodes' time. Use `tokio::time::sleep`.
    pub fn get_cluster(&self) -> RefMut<'_, Cluster> {
        self.cluster.borrow_mut()
    }

    /// Returns a client with the key of the cluster's default client.
    pub fn create_client(&self) -> Client {
        let cluster = self.get_cluster();
        let (state, key) = (cluster.get_cluster_state().clone(), cluster.get_client_key().clone());
        Client::with_environment(
            state,
            Some(key),
            ClientOptions::default(),
            Arc::new(self.network.clone()),
        )
    }

    /// Sets the path between the clients and `node_id`. The links between nodes belong to the [`Cluster`].
    pub fn set_client_link(&self, node_id: NodeId, link: Link) {
        self.network.set_link(get_address(node_id), link);
    }

    /// Advances the cluster with Tokio's clock, and keeps one server for each machine that has a process.
    async fn run_cluster(&self) {
        let (sender, mut receiver) = unbounded_channel();
        let (mut servers, mut calls) = (BTreeMap::<MachineId, NodeServer>::new(), Vec::new());
        loop {
            {
                let cluster = &mut *self.get_cluster();
                cluster.run_for(TICK);
                let mut previous = std::mem::take(&mut servers);
                for (node_id, record) in cluster.get_cluster_state().get_nodes() {
                    let Some(node) = cluster.find_node(*node_id) else { continue };
                    let machine_id = cluster.get_machine_id(*node_id);
                    let server = previous.remove(&machine_id).unwrap_or_else(|| {
                        let address = get_address(*node_id);
                        self.network.set_host(&record.api_address, &[address], Duration::ZERO);
                        let listener = self.network.bind_listener(address);
                        NodeServer::start(cluster, *node_id, listener, sender.clone())
                    });
                    server.set_warming_up(node.is_warming_up());
                    servers.insert(machine_id, server);
                }
                calls.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
                calls.retain_mut(|is_pending| is_pending(cluster));
            }
            tokio::time::sleep(TICK).await;
        }
    }
}

fn get_address(node_id: NodeId) -> SocketAddr {
    (Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + node_id.0), 7400).into()
}
