//! T6: adds the changes that a client learns to its cluster file.

use std::borrow::Cow;
use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;

use keymend_api::ClusterFile;
use keymend_types::StateDigest;
use keymend_types::cluster::{Admission, ClusterState};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// A cluster file that a client keeps current.
pub(crate) struct StateFile {
    path: PathBuf,
    /// The state of the last attempt to save, or else the initial state.
    last_digest: Mutex<StateDigest>,
    runtime: Handle,
}

impl StateFile {
    pub(crate) fn new(path: PathBuf, state: &ClusterState) -> Arc<Self> {
        Arc::new(Self { path, last_digest: state.get_digest().into(), runtime: Handle::current() })
    }

    /// Saves `state` on another thread. A failure is only logged, since it must not stop signing.
    pub(crate) fn start_save(self: &Arc<Self>, state: Arc<ClusterState>) -> JoinHandle<()> {
        let file = self.clone();
        self.runtime.spawn_blocking(move || {
            let mut last_digest = file.last_digest.lock();
            if std::mem::replace(&mut *last_digest, state.get_digest()) != state.get_digest()
                && let Err(error) =
                    ClusterFile::merge_into(&file.path, &exclude_forced_changes(&state))
            {
                tracing::warn!(
                    error = &error as &dyn Error,
                    "the cluster file is outdated, and may still trust retired keys; replace it"
                );
            }
        })
    }
}

/// T12: a node takes any change from its cluster file, which can be a copy of this one. So the file
/// gets no change that lacks its commit, and that one corrupt node may have supplied.
fn exclude_forced_changes(state: &ClusterState) -> Cow<'_, ClusterState> {
    let mut changes = state.list_uncommitted_changes().flat_map(|(_, signed)| signed.parse_body());
    if state.get_log_heads().is_empty() || changes.all(|change| change.is_pending_kind()) {
        return Cow::Borrowed(state);
    }
    let genesis = [state.get_changes()[&state.get_operator_chain()[0]].clone()];
    let mut admitted = ClusterState::from_changes(state.get_cluster_id(), &genesis)
        .expect("it was verified before");
    admitted.merge_history(&state.list_portable_changes(), Admission::Pending);
    Cow::Owned(admitted)
}
