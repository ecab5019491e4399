//! The credentials and SDK instances of a load.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use keymend_client::{Client, SubmitReport};
use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{ClusterState, Grant, Permission, Record};
use tokio::runtime::{Handle, Runtime};

use super::get_client_options;
use crate::build_runtime;
use crate::scenario::{Scenario, Stream};

/// The SDK instances of one client name. Further credentials share their connections, because each
/// instance takes one file descriptor per node, or three through the proxy.
const MAX_INSTANCE_COUNT: usize = 128;
/// The credentials that one operator change enrolls.
const ENROLLMENT_BATCH_SIZE: usize = 250;

/// The clients of each name. The streams without a name have the name `None`.
pub struct Clients(BTreeMap<Option<String>, (Vec<Client>, ClientRuntime)>);

/// A runtime that a task of another runtime can drop. `None` is the caller's runtime.
struct ClientRuntime(Option<Runtime>);

impl Clients {
    /// Enrolls and connects each client that `scenario` needs besides `default`. Its key is derived
    /// from `default_key`, so all load machines agree on it. `submit_records` submits records as the
    /// operators, and updates `default`.
    pub async fn connect(
        scenario: &Scenario,
        default: Client,
        default_key: &SigningKey,
        mut submit_records: impl AsyncFnMut(Vec<Record>) -> Result<SubmitReport>,
    ) -> Result<Self> {
        let mut client_counts = BTreeMap::<Option<String>, usize>::new();
        for stream in &scenario.streams {
            let count = client_counts.entry(stream.client.clone()).or_default();
            *count = stream.client_count.unwrap_or(1).max(*count);
        }
        let (mut groups, mut enrolled) = (BTreeMap::new(), Vec::new());
        for (name, count) in client_counts {
            let clients = Vec::from_iter(name.is_none().then(|| default.clone()));
            let credentials: Vec<_> = (clients.len()..count)
                .map(|index| derive_credential(default_key, name.as_deref(), index))
                .collect::<Result<_>>()?;
            let mut unaware_nodes = Vec::new();
            for batch in credentials.chunks(ENROLLMENT_BATCH_SIZE) {
                let records = propose_enrollments(&default.get_cluster_state(), batch);
                if !records.is_empty() {
                    unaware_nodes.extend(submit_records(records).await?.failed);
                }
            }
            let runtime = ClientRuntime(name.as_ref().map(|_| build_runtime("load")).transpose()?);
            enrolled.push((name, clients, credentials, unaware_nodes, runtime));
        }
        // An instance with an earlier state would download the later enrollments during the load.
        if enrolled.iter().any(|(_, _, credentials, ..)| !credentials.is_empty()) {
            default.sync_cluster_state().await?;
        }
        for (name, mut clients, credentials, mut unaware_nodes, runtime) in enrolled {
            let keys = credentials.into_iter().map(|(_, key)| key).collect();
            let mut streams = scenario.streams.iter();
            let is_deferred =
                streams.any(|stream| stream.client == name && stream.connects_at_start);
            let connection = connect_clients(default.get_cluster_state(), keys, is_deferred);
            let (unreachable, connected) = runtime.get_handle().spawn(connection).await?;
            unaware_nodes.retain(|(node, _)| !unreachable.contains(node));
            ensure!(
                unaware_nodes.is_empty(),
                "client {name:?} is not enrolled on {unaware_nodes:?}"
            );
            clients.extend(connected);
            groups.insert(name, (clients, runtime));
        }
        Ok(Self(groups))
    }

    /// Returns the `client_count` clients of `stream`, and the runtime of its requests.
    pub fn select_clients(&self, stream: &Stream) -> (Vec<Client>, Handle) {
        let (clients, runtime) = &self.0[&stream.client];
        (clients[..stream.client_count.unwrap_or(1)].to_vec(), runtime.get_handle())
    }
}

/// Returns the label and the key of the credential at `index` of the client `name`.
fn derive_credential(
    default_key: &SigningKey,
    name: Option<&str>,
    index: usize,
) -> Result<(String, SigningKey)> {
    let label = match name {
        Some(name) if index == 0 => name.to_owned(),
        name => format!("{}-{index}", name.unwrap_or("unnamed")),
    };
    let parts = [default_key.expose_seed(), &index.to_be_bytes()[..], label.as_bytes()];
    let key = SigningKey::from_seed(digest(&SHA256, &parts.concat()).as_ref().try_into()?);
    Ok((label, key))
}

/// Returns the records that give every permission to those of `credentials` that `state` lacks.
fn propose_enrollments(state: &ClusterState, credentials: &[(String, SigningKey)]) -> Vec<Record> {
    let grants = Permission::ALL.map(|permission| Grant { namespace: None, permission });
    (credentials.iter().map(|(label, key)| (label, key.get_public_key())))
        .filter(|(_, public_key)| !state.get_clients().contains_key(public_key))
        .map(|(label, public_key)| state.propose_client(public_key, label.clone(), grants.to_vec()))
        .collect()
}

/// Returns the nodes that any instance cannot reach, and a client for each of `keys`.
/// If `is_deferred`, each has an instance of its own, which has yet to connect.
async fn connect_clients(
    state: Arc<ClusterState>,
    keys: Vec<SigningKey>,
    is_deferred: bool,
) -> (Vec<NodeId>, Vec<Client>) {
    let (mut unreachable, mut clients) = (Vec::new(), Vec::<Client>::new());
    for (index, key) in keys.into_iter().enumerate() {
        if is_deferred {
            clients.push(Client::new(state.clone(), Some(key), get_client_options()));
        } else if index < MAX_INSTANCE_COUNT {
            let client = Client::new(state.clone(), Some(key), get_client_options());
            unreachable.extend(client.connect_all().await);
            clients.push(client);
        } else {
            clients.push(clients[index % MAX_INSTANCE_COUNT].with_signing_key(key));
        }
    }
    (unreachable, clients)
}

impl ClientRuntime {
    fn get_handle(&self) -> Handle {
        self.0.as_ref().map_or_else(Handle::current, |runtime| runtime.handle().clone())
    }
}

impl Drop for ClientRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
