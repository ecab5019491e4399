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
    digests: Mutex<Digests>,
    runtime: Handle,
}

struct Digests {
    /// The last state that was saved, or else the initial state.
    saved: StateDigest,
    /// The state of the last attempt, if that has failed.
    failed: Option<StateDigest>,
}

impl StateFile {
    pub(crate) fn new(path: PathBuf, state: &ClusterState) -> Arc<Self> {
        let digests = Digests { saved: state.get_digest(), failed: None }.into();
        Arc::new(Self { path, digests, runtime: Handle::current() })
    }

    /// Returns whether the last save has failed, and no other is running. It never waits.
    pub(crate) fn needs_retry(&self) -> bool {
        self.digests.try_lock().is_some_and(|digests| digests.failed.is_some())
    }

    /// Saves `state` on another thread. A failure is only logged, since it must not stop signing.
    pub(crate) fn start_save(self: &Arc<Self>, state: Arc<ClusterState>) -> JoinHandle<()> {
        let file = self.clone();
        self.runtime.spawn_blocking(move || {
            let (mut digests, digest) = (file.digests.lock(), state.get_digest());
            if digests.saved == digest {
                return;
            }
            match ClusterFile::merge_into(&file.path, &exclude_forced_changes(&state)) {
                Ok(()) => *digests = Digests { saved: digest, failed: None },
                Err(_) if digests.failed == Some(digest) => {}
                Err(error) => {
                    digests.failed = Some(digest);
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
