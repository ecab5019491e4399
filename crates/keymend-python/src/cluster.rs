//! The operator-signed cluster state.

use std::collections::BTreeMap;
use std::path::PathBuf;

use keymend_api::ClusterFile;
use keymend_client::EffectiveStatus;
use keymend_types::ChangeDigest;
use keymend_types::cluster::{self, ChangeError, SignedChange};
use pyo3::prelude::*;

use crate::error::{VerificationError, convert_file_error, reject_input};
use crate::keys::format_variant;

/// The fields of `keymend.cluster.NodeRecord` and of `keymend.cluster.Incarnation`.
type NodeFields = (u64, bool, String, String, String);
type IncarnationFields = (u32, u64, [u8; 32], [u8; 16]);

/// What `keymend.ClusterState` wraps. Changes and files are JSON text.
#[pyclass(module = "keymend._native")]
pub(crate) struct ClusterState {
    pub(crate) state: cluster::ClusterState,
    /// C3: the changes of the file that only a later release can verify.
    skipped_changes: Vec<SignedChange>,
}

impl ClusterState {
    fn verify_file(mut file: ClusterFile) -> PyResult<Self> {
        let state = file.to_state().map_err(|error| {
            let subject =
                find_refused_change(&file, &error).map(|digest| format!("change {digest} of "));
            reject_input(format_args!(
                "{}the cluster file is invalid: {error}",
                subject.unwrap_or_default()
            ))
        })?;
        file.changes.retain(|change| !state.get_changes().contains_key(&change.compute_digest()));
        Ok(Self { state, skipped_changes: file.changes })
    }
}

/// Returns the change of `file` that has caused `error`, unless that is the genesis.
fn find_refused_change(file: &ClusterFile, error: &ChangeError) -> Option<ChangeDigest> {
    let genesis =
        file.changes.iter().find(|change| change.compute_digest().0 == file.cluster_id.0)?;
    let mut state =
        cluster::ClusterState::from_changes(file.cluster_id, std::slice::from_ref(genesis)).ok()?;
    let mut refused = state.merge_changes(&file.changes).refused.into_iter();
    refused.find_map(|(digest, cause)| (cause == *error).then_some(digest))
}

#[pymethods]
impl ClusterState {
    #[new]
    fn new(text: &str) -> PyResult<Self> {
        let file: ClusterFile = serde_json::from_str(text).map_err(|error| {
            reject_input(format_args!("the cluster file is malformed: {error}"))
        })?;
        Self::verify_file(file)
    }

    #[staticmethod]
    fn from_file(py: Python, path: PathBuf) -> PyResult<Self> {
        py.detach(|| Self::verify_file(ClusterFile::load(path).map_err(convert_file_error)?))
    }

    fn encode_file(&self) -> String {
        let mut file = ClusterFile::from_state(&self.state);
        file.changes.extend(self.skipped_changes.iter().cloned());
        serde_json::to_string(&file).expect("the file has only string keys")
    }

    fn merge_changes(&mut self, text: &str) -> PyResult<()> {
        let changes: Vec<SignedChange> = serde_json::from_str(text).map_err(|error| {
            VerificationError::new_err(format!("signed_changes is malformed: {error}"))
        })?;
        self.state.merge_changes(&changes);
        Ok(())
    }

    fn get_cluster_id(&self) -> [u8; 16] {
        self.state.get_cluster_id().0
    }

    fn get_digest(&self) -> [u8; 16] {
        self.state.get_digest().0
    }

    fn get_required_version(&self) -> Option<String> {
        self.state.get_min_versions().find_client_upgrade().map(ToString::to_string)
    }

    fn list_nodes(&self) -> BTreeMap<u32, NodeFields> {
        let nodes =
            self.state.get_nodes().values().filter(|node| !self.state.is_removed(node.node_id));
        nodes
            .cloned()
            .map(|node| {
                (
                    node.node_id.0,
                    (node.sequence, node.removed, node.zone, node.peer_address, node.api_address),
                )
            })
            .collect()
    }

    fn list_incarnations(&self, are_current: bool) -> Vec<IncarnationFields> {
        let find_current = |node_id| Some(self.state.get_current_incarnation(node_id)?.1);
        (self.state.get_incarnations().iter())
            .filter(|(digest, item)| !are_current || find_current(item.node_id) == Some(**digest))
            .map(|(digest, item)| (item.node_id.0, item.number, item.public_key.0, digest.0))
            .collect()
    }

    fn list_active_layouts(&self) -> Vec<(u32, [u8; 16])> {
        let layout_ids = self.state.get_active_layouts().map(|placement| placement.get_id());
        layout_ids.map(|layout_id| (layout_id.number, layout_id.digest.0)).collect()
    }

    fn list_key_statuses(&self) -> BTreeMap<String, String> {
        let format_status =
            |key_id| format_variant(EffectiveStatus::from(self.state.get_key_status(key_id)));
        let key_ids = self.state.get_key_statuses().keys();
        key_ids.map(|key_id| (key_id.to_string(), format_status(key_id))).collect()
    }
}
