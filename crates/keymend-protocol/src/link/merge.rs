//! The merge of received changes. One that would stall the event loop runs in a job, on a copy of the
//! state, and the node adopts that copy unless its own state has changed meanwhile.

use keymend_crypto::identity::PublicKey;

use super::gossip::{RECENT_CHANGE_COUNT, publish_merge};
use super::voting::select_admission;
use crate::api::NodeState;
use crate::cluster::{
    Admission, ChangeError, ClusterState, MergeDuration, MergeOutcome, SignedChange,
};
use crate::schedule::JobResult;
use crate::{AuditEvent, ChangeDigest, Context, LinkId, NodeId, Priority, StateDigest};

/// After this many outdated jobs the event loop merges itself, so that a stream of changes starves none.
const MAX_JOB_COUNT: usize = 3;

/// Who has sent changes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ChangeSource {
    Submitter,
    /// T12: the node's own cluster file, which forces them.
    ClusterFile,
    Link(LinkId),
}

/// The next step of a merge.
pub enum MergeStep {
    /// The node has merged the changes, and stores and spreads the new ones.
    Done(MergeReport),
    /// Another thread must run this job.
    Run(Box<MergeJob>),
}

/// The result of a merge.
#[derive(Debug, Default)]
pub struct MergeReport {
    /// The accepted and the refused changes.
    pub outcome: MergeOutcome,
    /// The refused changes with a layout that lack only an entry.
    pub(super) uncommitted_layouts: Vec<ChangeDigest>,
    pub(super) events: Vec<AuditEvent>,
    /// Of the last accepted changes, in order.
    pub(super) recent_digests: Vec<ChangeDigest>,
}

/// A merge with its own copy of the state.
pub struct MergeJob {
    source: ChangeSource,
    rules: MergeRules,
    changes: Vec<SignedChange>,
    state: ClusterState,
    earlier_job_count: usize,
    pub(super) duration: MergeDuration,
}

/// A [`MergeJob`] that has run.
pub struct FinishedMerge {
    job: Box<MergeJob>,
    initial_digest: StateDigest,
    report: MergeReport,
}

/// What a merge needs to know of the node.
struct MergeRules {
    peer_time_ms: u64,
    submission_admission: Admission,
    history_admission: Admission,
    sender: Option<(NodeId, PublicKey)>,
    is_serving: bool,
}

impl MergeJob {
    /// Verifies and merges the changes.
    pub fn run_merge(mut self: Box<Self>) -> Box<FinishedMerge> {
        let initial_digest = self.state.get_digest();
        let report = self.rules.merge_changes(&mut self.state, &self.changes);
        Box::new(FinishedMerge { job: self, initial_digest, report })
    }
}

impl MergeRules {
    fn new(context: &Context, source: ChangeSource) -> Self {
        let link_id = if let ChangeSource::Link(link_id) = source { Some(link_id) } else { None };
        Self {
            peer_time_ms: context.get_peer_time_ms(),
            submission_admission: match source {
                ChangeSource::ClusterFile => Admission::All,
                _ => select_admission(context, None),
            },
            history_admission: select_admission(context, link_id),
            sender: link_id.and_then(|link_id| find_sender(context, link_id)),
            is_serving: context.state == NodeState::Serving,
        }
    }

    fn merge_changes(&self, state: &mut ClusterState, changes: &[SignedChange]) -> MergeReport {
        let outcome = self.apply_changes(state, changes);
        let is_uncommitted = |signed: &&SignedChange| {
            outcome.refused.contains(&(signed.compute_digest(), ChangeError::Uncommitted))
        };
        let layouts =
            changes.iter().filter(|signed| !outcome.refused.is_empty() && signed.has_layout());
        let accepted = &outcome.accepted;
        let recent = &accepted[accepted.len().saturating_sub(RECENT_CHANGE_COUNT)..];
        MergeReport {
            uncommitted_layouts: (layouts.filter(is_uncommitted))
                .map(SignedChange::compute_digest)
                .collect(),
            events: (accepted.iter().filter(|signed| !signed.is_entry()))
                .map(AuditEvent::from_change)
                .collect(),
            recent_digests: recent.iter().map(SignedChange::compute_digest).collect(),
            outcome,
        }
    }

    /// T10: anyone can open a link, so its changes are a submission until this node's own state approves
    /// the link's key. That includes a node that awaits its approval, since it spreads them later.
    fn apply_changes(&self, state: &mut ClusterState, changes: &[SignedChange]) -> MergeOutcome {
        let mut accepted = Vec::new();
        if !is_sender_approved(state, self.sender) {
            let outcome =
                state.merge_submission_at(changes, self.peer_time_ms, self.submission_admission);
            // A starting node can be so far behind that the approvals of all its peers have expired.
            let is_late = |(_, error): &(_, _)| matches!(error, ChangeError::LateDelivery { .. });
            let is_history = is_sender_approved(state, self.sender)
                || (self.sender.is_some()
                    && !self.is_serving
                    && outcome.refused.iter().any(is_late)
                    && {
                        let mut state = state.clone();
                        state.merge_submission(changes);
                        is_sender_approved(&state, self.sender)
                    });
            if !is_history {
                return outcome;
            }
            accepted = outcome.accepted;
        }
        let outcome = state.merge_history(changes, self.history_admission);
        accepted.extend(outcome.accepted);
        MergeOutcome { accepted, ..outcome }
    }
}

/// Returns the node ID that the other end of `link_id` claims, and the key that it has proved.
fn find_sender(context: &Context, link_id: LinkId) -> Option<(NodeId, PublicKey)> {
    let link = context.links.links.get(&link_id)?;
    Some((link.claim?.node_id, link.public_key))
}

fn is_sender_approved(state: &ClusterState, sender: Option<(NodeId, PublicKey)>) -> bool {
    let Some((node_id, public_key)) = sender else { return false };
    let current = state.get_current_incarnation(node_id);
    current.is_some_and(|(incarnation, _)| incarnation.public_key == public_key)
}

pub(super) fn is_link_key_approved(context: &Context, link_id: LinkId) -> bool {
    is_sender_approved(&context.cluster, find_sender(context, link_id))
}

/// Merges `changes` on the calling thread, however long that takes.
pub(crate) fn merge_changes(
    context: &mut Context,
    source: ChangeSource,
    changes: &[SignedChange],
) -> MergeReport {
    let mut report = MergeRules::new(context, source).merge_changes(&mut context.cluster, changes);
    publish_merge(context, &mut report);
    report
}

/// Merges `changes` if that is quick, and returns a job otherwise.
pub(crate) fn start_merge(
    context: &mut Context,
    source: ChangeSource,
    changes: Vec<SignedChange>,
) -> MergeStep {
    continue_merge(context, source, changes, 0)
}

fn continue_merge(
    context: &mut Context,
    source: ChangeSource,
    changes: Vec<SignedChange>,
    earlier_job_count: usize,
) -> MergeStep {
    let duration = context.cluster.estimate_merge(&changes);
    if earlier_job_count == MAX_JOB_COUNT || duration == MergeDuration::Quick {
        return MergeStep::Done(merge_changes(context, source, &changes));
    }
    let (rules, state) = (MergeRules::new(context, source), context.cluster.clone());
    MergeStep::Run(Box::new(MergeJob {
        source,
        rules,
        changes,
        state,
        earlier_job_count,
        duration,
    }))
}

/// Adopts the state of `merge`, or repeats it if the node's state has changed meanwhile.
pub(crate) fn finish_merge(context: &mut Context, merge: FinishedMerge) -> MergeStep {
    let FinishedMerge { job, initial_digest, mut report } = merge;
    let MergeJob { source, changes, mut state, earlier_job_count, .. } = *job;
    let is_current = initial_digest == context.cluster.get_digest();
    if is_current {
        context.cluster.swap_changes(&mut state);
        publish_merge(context, &mut report);
    }
    // The two states can differ in every record.
    context.start_job(Priority::Background, move || {
        drop(state);
        JobResult::Freed
    });
    match is_current {
        true => MergeStep::Done(report),
        false => continue_merge(context, source, changes, earlier_job_count + 1),
    }
}
