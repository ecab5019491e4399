//! The SDK instances of a load.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use keymend_client::Client;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{Grant, Permission, Record, SignedChange};
use tokio::runtime::{Handle, Runtime};

use super::get_client_options;
use crate::build_runtime;
use crate::scenario::{Scenario, Stream};

/// The client of the streams without a name, and one for each name.
pub struct Clients {
    default: Client,
    named: BTreeMap<String, (Client, ClientRuntime)>,
}

/// A runtime that a task of another runtime can drop.
struct ClientRuntime(Option<Runtime>);

impl Clients {
    /// Enrolls and connects each client that `scenario` names. Its key is derived from `default_key`,
    /// so all load machines agree on it. `sign_records` approves records as the operators.
    pub async fn connect(
        scenario: &Scenario,
        default: Client,
        default_key: &SigningKey,
        mut sign_records: impl AsyncFnMut(Vec<Record>) -> Result<SignedChange>,
    ) -> Result<Self> {
        let mut named = BTreeMap::new();
        for name in scenario.streams.iter().filter_map(|stream| stream.client.as_ref()) {
            if named.contains_key(name) {
                continue;
            }
            let seed = digest(&SHA256, &[default_key.expose_seed(), name.as_bytes()].concat());
            let key = SigningKey::from_seed(seed.as_ref().try_into()?);
            let state = default.get_cluster_state();
            let mut unaware_nodes = Vec::new();
            if !state.get_clients().contains_key(&key.get_public_key()) {
                let grants =
                    Permission::ALL.map(|permission| Grant { namespace: None, permission });
                let record =
                    state.propose_client(key.get_public_key(), name.clone(), grants.into());
                unaware_nodes =
                    default.submit_changes(vec![sign_records(vec![record]).await?]).await?.failed;
            }
            let runtime = build_runtime("load")?;
            let state = (*default.get_cluster_state()).clone();
            let connection = runtime.spawn(async move {
                let client = Client::new(state, Some(key), get_client_options());
                (client.connect_all().await, client)
            });
            let runtime = ClientRuntime(Some(runtime));
            let (unreachable, client) = connection.await?;
            unaware_nodes.retain(|(node, _)| !unreachable.contains(node));
            ensure!(unaware_nodes.is_empty(), "client {name} is not enrolled on {unaware_nodes:?}");
            named.insert(name.clone(), (client, runtime));
        }
        Ok(Self { default, named })
    }

    /// Returns the client of `stream`, and the runtime of its requests.
    pub fn select_client(&self, stream: &Stream) -> (Client, Handle) {
        match stream.client.as_ref().map(|name| &self.named[name]) {
            Some((client, ClientRuntime(Some(runtime)))) => {
                (client.clone(), runtime.handle().clone())
            }
            _ => (self.default.clone(), Handle::current()),
        }
    }
}

impl Drop for ClientRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
