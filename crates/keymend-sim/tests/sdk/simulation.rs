//! Connects the real SDK to the nodes of a [`Cluster`] through its [`ApiServers`], in one virtual time.

use std::cell::{RefCell, RefMut};
use std::time::Duration;

use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_sim::{ApiServers, Cluster};
use keymend_sim_network::Link;

/// The resolution of Tokio's timers. A request waits up to this long for its node, and so does its answer.
const TICK: Duration = Duration::from_millis(1);

pub struct Simulation {
    cluster: RefCell<Cluster>,
    servers: RefCell<ApiServers>,
}

impl Simulation {
    /// Runs `test` while `cluster` runs. `seed` determines the random choices of clients and their links.
    pub fn run_test<T>(cluster: Cluster, seed: u64, test: impl AsyncFnOnce(&Self) -> T) -> T {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            let servers = ApiServers::new(&cluster, seed).into();
            let simulation = Self { cluster: cluster.into(), servers };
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
        self.servers.borrow().create_client(&self.get_cluster())
    }

    /// See [`ApiServers::set_client_link`].
    pub fn set_client_link(&self, node_id: NodeId, link: Link) {
        self.servers.borrow().set_client_link(node_id, link);
    }

    /// Advances the cluster with Tokio's clock.
    async fn run_cluster(&self) {
        loop {
            self.get_cluster().run_for(TICK);
            self.servers.borrow_mut().serve_calls(&mut self.get_cluster());
            tokio::time::sleep(TICK).await;
        }
    }
}
