//! The operators of a test cluster.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use keymend_api::{ClusterFile, read_key_file, write_key_file};
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{
    ClusterState, Grant, NodeRecord, OperatorSet, Permission, Record, SignedChange,
};

use crate::TestbedError;

/// The name of the cluster file in a cluster's directory.
pub const CLUSTER_FILE_NAME: &str = "cluster.json";
/// The name of the client's private key file in a cluster's directory.
pub const CLIENT_KEY_FILE_NAME: &str = "client.key";

const OPERATOR_COUNT: usize = 3;
const APPROVAL_THRESHOLD: usize = 2;

/// Three operators of which two approve each change, a client with every permission, and the
/// cluster state that they have signed.
///
/// Production operators keep their keys on separate machines. Only tests hold them together.
#[derive(Debug)]
pub struct Operators {
    keys: Vec<SigningKey>,
    client_key: SigningKey,
    state: ClusterState,
}

impl Operators {
    /// Generates the keys, the genesis change and the client's enrolment.
    pub fn generate() -> Self {
        let generate_key = || SigningKey::generate(&mut rand::rng());
        let keys: Vec<_> = (0..OPERATOR_COUNT).map(|_| generate_key()).collect();
        let operators =
            OperatorSet::new(APPROVAL_THRESHOLD, keys.iter().map(SigningKey::get_public_key))
                .expect("the threshold is below the operator count");
        let state = ClusterState::create_cluster(rand::random(), operators);
        let client_key = generate_key();
        let grants = Permission::ALL.map(|permission| Grant { namespace: None, permission });
        let client =
            state.propose_client(client_key.get_public_key(), "testbed".into(), grants.into());
        let mut operators = Self { keys, client_key, state };
        operators.sign_records(vec![client]).expect("a client record is valid");
        operators
    }

    /// Like [`Self::generate`], with a layout of the nodes 1 to `node_count`, which have no address.
    /// The zone of a node is its ID modulo `zone_count`.
    pub fn generate_with_nodes(node_count: u32, zone_count: u32) -> Self {
        let build_node = |id: u32| NodeRecord {
            node_id: NodeId(id),
            sequence: 1,
            removed: false,
            zone: (id % zone_count).to_string(),
            peer_address: String::new(),
            api_address: String::new(),
        };
        let (mut operators, nodes) = (Self::generate(), (1..=node_count).map(build_node));
        operators.register_nodes(nodes.collect()).expect("the nodes can hold a key");
        operators
    }

    /// Reads the files that [`Self::save`] wrote to `directory`.
    pub fn load(directory: &Path) -> Result<Self, TestbedError> {
        let keys = (0..OPERATOR_COUNT).map(|index| read_key_file(get_key_path(directory, index)));
        Ok(Self {
            keys: keys.collect::<Result<_, _>>()?,
            client_key: read_key_file(directory.join(CLIENT_KEY_FILE_NAME))?,
            state: ClusterFile::load_state(directory.join(CLUSTER_FILE_NAME))?,
        })
    }

    /// Writes the cluster file to `directory`, and the key files if they do not exist yet.
    pub fn save(&self, directory: &Path) -> Result<(), TestbedError> {
        let operator_paths = (0..OPERATOR_COUNT).map(|index| get_key_path(directory, index));
        let client = (directory.join(CLIENT_KEY_FILE_NAME), &self.client_key);
        for (path, key) in operator_paths.zip(&self.keys).chain([client]) {
            if !path.exists() {
                write_key_file(path, key)?;
            }
        }
        Ok(self.get_cluster_file().save(directory.join(CLUSTER_FILE_NAME))?)
    }

    /// Registers `nodes`, and signs a layout that contains them.
    pub fn register_nodes(&mut self, nodes: Vec<NodeRecord>) -> Result<SignedChange, TestbedError> {
        self.admit_nodes(nodes, &[])
    }

    /// Approves each public key as the next incarnation of its node.
    pub fn approve_incarnations(
        &mut self,
        public_keys: &[(NodeId, PublicKey)],
    ) -> Result<SignedChange, TestbedError> {
        self.sign_records(self.propose_incarnations(public_keys))
    }

    /// Approves `public_key` like `keymend node approve --accept-key-loss` (T8).
    pub fn approve_with_key_loss(
        &mut self,
        node_id: NodeId,
        public_key: PublicKey,
    ) -> Result<SignedChange, TestbedError> {
        let mut records = self.propose_incarnations(&[(node_id, public_key)]);
        records.push(Record::AcceptKeyLoss(node_id));
        self.sign_records(records)
    }

    /// Registers `nodes`, approves `public_keys` and signs the new layout, all in one change.
    pub fn admit_nodes(
        &mut self,
        nodes: Vec<NodeRecord>,
        public_keys: &[(NodeId, PublicKey)],
    ) -> Result<SignedChange, TestbedError> {
        let mut records = self.propose_incarnations(public_keys);
        records.push(self.state.propose_layout(&nodes, &[])?);
        records.extend(nodes.into_iter().map(|node| self.state.propose_node(node)));
        self.sign_records(records)
    }

    /// Approves and submits `records` as one change, and merges it into the state.
    pub fn sign_records(&mut self, records: Vec<Record>) -> Result<SignedChange, TestbedError> {
        let (change, keys) =
            (self.state.propose_records(records), &self.keys[..APPROVAL_THRESHOLD]);
        let change = self.state.sign_change(&change, keys, get_unix_time_ms());
        match self.state.merge_changes(std::slice::from_ref(&change)).refused.pop() {
            Some((_, error)) => Err(error.into()),
            None => Ok(change),
        }
    }

    /// Merges the valid ones among `changes`, which another copy of the operators has signed.
    pub fn merge_changes(&mut self, changes: &[SignedChange]) {
        self.state.merge_changes(changes);
    }

    /// Returns the state that results from all changes signed so far.
    pub fn get_state(&self) -> &ClusterState {
        &self.state
    }

    /// Returns all changes signed so far.
    pub fn get_cluster_file(&self) -> ClusterFile {
        ClusterFile::from_state(&self.state)
    }

    /// Returns the key of the operator who submits and commits changes.
    pub fn get_submitter_key(&self) -> &SigningKey {
        &self.keys[0]
    }

    /// Returns the key of the client that has every permission.
    pub fn get_client_key(&self) -> &SigningKey {
        &self.client_key
    }

    fn propose_incarnations(&self, public_keys: &[(NodeId, PublicKey)]) -> Vec<Record> {
        let now_ms = get_unix_time_ms();
        public_keys
            .iter()
            .map(|(node_id, key)| self.state.propose_incarnation(*node_id, *key, now_ms))
            .collect()
    }
}

fn get_key_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("operator-{}.key", index + 1))
}

pub(crate) fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
