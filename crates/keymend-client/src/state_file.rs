//! T6: adds the changes that a client learns to its cluster file.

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
    progress: Mutex<SaveProgress>,
    runtime: Handle,
}

struct SaveProgress {
    /// The last state that was saved, or else the initial state.
    saved: StateDigest,
    /// What the file has had of that state.
    saved_state: Arc<ClusterState>,
    /// The state of the last attempt, if that has failed.
    failed: Option<StateDigest>,
}

impl StateFile {
    pub(crate) fn new(path: PathBuf, state: &Arc<ClusterState>) -> Arc<Self> {
        let (saved, saved_state) = (state.get_digest(), state.clone());
        let progress = SaveProgress { saved, saved_state, failed: None }.into();
        Arc::new(Self { path, progress, runtime: Handle::current() })
    }

    /// Returns whether the last save has failed, and no other is running. It never waits.
    pub(crate) fn needs_retry(&self) -> bool {
        self.progress.try_lock().is_some_and(|progress| progress.failed.is_some())
    }

    /// Saves `state` on another thread. A failure is only logged, since it must not stop signing.
    pub(crate) fn start_save(self: &Arc<Self>, state: Arc<ClusterState>) -> JoinHandle<()> {
        let file = self.clone();
        self.runtime.spawn_blocking(move || {
            let (mut progress, digest) = (file.progress.lock(), state.get_digest());
            if progress.saved == digest {
                return;
            }
            let state = exclude_forced_changes(state);
            match ClusterFile::merge_additions_into(&file.path, &state, &progress.saved_state) {
                Ok(()) => {
                    *progress = SaveProgress { saved: digest, saved_state: state, failed: None }
                }
                Err(_) if progress.failed == Some(digest) => {}
                Err(error) => {
                    progress.failed = Some(digest);
                    tracing::warn!(
                        error = &error as &dyn Error,
                        "the cluster file is outdated, and may still trust retired keys; replace it"
                    );
                }
            }
        })
    }
}

/// T12: a node takes any change from its cluster file, which can be a copy of this one. So the file
/// gets no change that lacks its commit, and that one corrupt node may have supplied.
fn exclude_forced_changes(state: Arc<ClusterState>) -> Arc<ClusterState> {
    let has_forced_change =
        (state.list_uncommitted_changes().flat_map(|(_, signed)| signed.parse_body()))
            .any(|change| !change.is_pending_kind());
    if state.get_log_heads().is_empty() || !has_forced_change {
        return state;
    }
    let genesis = [state.get_changes()[&state.get_operator_chain()[0]].clone()];
    let mut admitted = ClusterState::from_changes(state.get_cluster_id(), &genesis)
        .expect("it was verified before");
    admitted.merge_history(&state.list_portable_changes(), Admission::Pending);
    Arc::new(admitted)
}
