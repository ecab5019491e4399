//! T6, T7 and P10: the exact limits of what an outdated proposal can cause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_protocol::cluster::{Cell, KeyStatus, SignedChange};
use keymend_protocol::{ChangeDigest, KeyId, NodeId};

use super::{Checker, Protection};
use crate::node_set::NodeSet;
use crate::{Cluster, MachineId, RareState};

/// T7: a cancellation that reaches a holder this long after the destruction stops the erasure.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(5);

/// The operators' mistakes so far.
#[derive(Default)]
pub(crate) struct Mistakes {
    cancellations: BTreeMap<KeyId, Cancellations>,
    has_rotation: bool,
    /// T11: whether there are enough faulty voters for a fork of the log.
    pub(crate) may_fork: bool,
    /// Whether a submitter may commit a rotation. The end of the seed checks what that omits.
    may_omit_changes: bool,
    /// What the rotation carries that the operators' state still lacks.
    carried_changes: Option<BTreeSet<ChangeDigest>>,
}

/// The cancelled destructions of one key.
#[derive(Default)]
struct Cancellations {
    /// By the sequence number that each shares with its destruction.
    changes: BTreeMap<u64, SignedChange>,
    /// When each node last had a destruction while its disk lacked the cancellation.
    uninformed_at: BTreeMap<NodeId, Duration>,
    /// The nodes that did so just after every honest holder, and a majority of each of their cells.
    may_erase: NodeSet,
    /// When a node last handled an input while the key was not enabled in its state.
    last_disabled_at: Option<Duration>,
}

impl Mistakes {
    /// Notes the `change` that has just cancelled a destruction of `key_id`.
    pub(crate) fn record_cancellation(
        &mut self,
        cluster: &Cluster,
        key_id: KeyId,
        change: SignedChange,
    ) {
        let sequence = cluster.get_cluster_state().get_key_statuses()[&key_id].sequence;
        let cancellations = self.cancellations.entry(key_id).or_default();
        cancellations.changes.insert(sequence, change);
        cancellations.last_disabled_at = Some(cluster.get_time());
    }

    /// Notes a rotation that carries the operators' present state.
    pub(crate) fn start_rotation(&mut self, cluster: &Cluster) {
        let digests = cluster.get_cluster_state().get_changes().keys();
        (self.has_rotation, self.carried_changes) = (true, Some(digests.copied().collect()));
    }

    pub(crate) fn allow_omitted_changes(&mut self) {
        self.may_omit_changes = true;
    }

    /// T6: an omitted schedule disables its key until the operators adopt its cancellation. That can
    /// happen before the next check, so this records the statuses that the nodes have now.
    pub(crate) fn finish_rotation(&mut self, cluster: &Cluster) {
        self.carried_changes = None;
        for (key_id, key) in &mut self.cancellations {
            if is_disabled_on_any_node(cluster, key_id) {
                key.last_disabled_at = Some(cluster.get_time());
            }
        }
    }

    /// T6: returns whether a rotation has omitted the change `digest`.
    pub(super) fn is_omitted(&self, cluster: &Cluster, digest: &ChangeDigest) -> bool {
        let is_valid = match &self.carried_changes {
            Some(carried) => carried.contains(digest),
            None => cluster.get_cluster_state().get_changes().contains_key(digest),
        };
        self.may_omit_changes || (self.has_rotation && !is_valid)
    }

    /// Notes the key statuses of the node on `machine_id`, which has handled an input.
    fn observe_statuses(&mut self, cluster: &Cluster, machine_id: MachineId, byzantine: NodeSet) {
        let Some(node) = cluster.find_machine_node(machine_id) else { return };
        let (node_id, state) = (cluster.get_machine_node_id(machine_id), node.get_cluster_state());
        for (key_id, key) in &mut self.cancellations {
            let status = state.get_key_status(key_id);
            if status != KeyStatus::Enabled {
                key.last_disabled_at = Some(cluster.get_time());
            }
            if status != KeyStatus::Destroyed {
                continue;
            }
            let cancellation = key.changes.get(&state.get_key_statuses()[key_id].sequence);
            if cancellation
                .is_some_and(|change| cluster.get_machine_disk(machine_id).changes.contains(change))
            {
                continue;
            }
            key.uninformed_at.insert(node_id, cluster.get_time());
            let uninformed = key.uninformed_at.iter();
            let uninformed: NodeSet = uninformed
                .filter(|(_, time)| cluster.get_time() - **time <= MAX_ANSWER_AGE)
                .map(|(node_id, _)| *node_id)
                .collect();
            let has_majority = |cell: &Cell| {
                let members = cell.members.iter().map(|member| member.node_id);
                let members: NodeSet =
                    members.filter(|member| !state.is_removed(*member)).collect();
                2 * (members & (uninformed | byzantine)).len() > members.len()
            };
            let has_missed_cancellation =
                |holder| state.is_removed(holder) || (uninformed | byzantine).contains(holder);
            if state.get_active_layouts().all(|placement| {
                placement.find_cell(node_id).is_none_or(has_majority)
                    && (placement.select_holders(key_id.get_seed()).into_iter())
                        .all(has_missed_cancellation)
            }) {
                key.may_erase.insert(node_id);
            }
        }
    }

    /// Returns whether `node_id` has had a destruction of `key_id` without its cancellation since `time`.
    pub(crate) fn was_uninformed(&self, node_id: NodeId, key_id: &KeyId, time: Duration) -> bool {
        self.cancellations.get(key_id).and_then(|key| key.uninformed_at.get(&node_id))
            >= Some(&time)
    }

    /// Returns the keys that were not enabled on some node during the last `duration`.
    pub(super) fn list_disabled_keys(
        &self,
        cluster: &Cluster,
        duration: Duration,
    ) -> impl Iterator<Item = KeyId> {
        let was_disabled = move |(key_id, key): &(&KeyId, &Cancellations)| {
            key.last_disabled_at.is_some_and(|time| time + duration >= cluster.get_time())
                || is_disabled_on_any_node(cluster, key_id)
        };
        self.cancellations.iter().filter(was_disabled).map(|(key_id, _)| *key_id)
    }
}

fn is_disabled_on_any_node(cluster: &Cluster, key_id: &KeyId) -> bool {
    cluster.list_running_nodes().into_iter().any(|node_id| {
        cluster.get_node(node_id).get_cluster_state().get_key_status(key_id) != KeyStatus::Enabled
    })
}

impl Checker {
    /// Follows an input on `machine_id`. A node that may erase a key need not repair it either.
    pub(super) fn observe_mistakes(&mut self, cluster: &Cluster, machine_id: MachineId) {
        self.mistakes.observe_statuses(cluster, machine_id, self.byzantine);
        let node_id = cluster.get_machine_node_id(machine_id);
        let key_ids = self.mistakes.cancellations.keys().copied();
        let unrecovered = key_ids.filter(|key_id| self.keys[key_id].unrecovered.contains(node_id));
        for key_id in unrecovered.collect::<Vec<_>>() {
            self.accept_destruction(node_id, key_id);
        }
    }

    /// T7: returns whether `node_id` may erase `key_id`. If so, P7 ends for that key.
    pub(super) fn accept_destruction(&mut self, node_id: NodeId, key_id: KeyId) -> bool {
        let cancellations = self.mistakes.cancellations.get(&key_id);
        let may_erase = cancellations.is_some_and(|key| key.may_erase.contains(node_id));
        if may_erase {
            self.coverage.mark(RareState::CancellationMissed);
            self.keys.entry(key_id).or_default().protection = Protection::Destroyed;
        }
        may_erase
    }
}
