//! T3: what a starting node, whose disk may be old, needs before it serves.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::THRESHOLD;
use serde::{Deserialize, Serialize};

use super::connection::LINK_TIMEOUT;
use super::gossip::list_merged_peers;
use super::{Link, UNRESPONSIVE_AFTER};
use crate::api::{CellMerge, NodeState};
use crate::cluster::{Cell, Change, ClusterState, LayoutId, Record, SignedChange, Voters};
use crate::event::Event;
use crate::message::Message;
use crate::reconcile::ReconcileMessage;
use crate::repair::RepairMessage;
use crate::{BootId, Context, IncarnationDigest, Instant, NodeId, StateDigest};

/// The first link format whose nodes wait for the voters.
const MIN_VOTER_WAIT_FORMAT: u8 = 8;

/// Whose cluster state a starting node merges before it serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StartQuorum {
    /// That of a majority of its cell. If the whole cell starts, it also waits up to 2.5 s for a majority
    /// of the voters, and then serves with an alarm.
    #[default]
    Cell,
    /// Also that of a majority of the voters, so a cell that returns in a partition misses no
    /// committed revocation. It is off by default, because no cell then starts while half of the
    /// cluster is down. Choose it if revocations matter more. See `journal/certified-log.md`.
    Cluster,
}

impl StartQuorum {
    /// Returns whether this is the default, which a configuration file omits.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// K3: what a process knows about the age of the state with which it has started.
///
/// Restored nodes can be a majority of a cell that has grown since their backups. So their majority
/// lets them sign, but shows the absence of no key while another node may have a later layout.
#[derive(Default)]
pub(super) struct StartCheck {
    /// Whether the disk had entries or this incarnation's approval, so that it can be a backup.
    pub(super) is_restart: bool,
    /// The incarnations of the cell's members that the stored state has approved.
    stored_incarnations: BTreeMap<NodeId, IncarnationDigest>,
    /// The newest retired layout of the state with which the process has started.
    retired_layout: Option<LayoutId>,
    /// Whether that state lacked a retirement that the process has merged during this check.
    has_missed_retirement: bool,
    /// The cell peers of that state from which no pull has ended.
    pub(super) unmerged_peers: BTreeSet<NodeId>,
    /// When the process began to serve.
    serving_since: Option<Instant>,
    may_be_outdated: bool,
    /// Whether 3 cell peers have passed this check with no later state. One of them is honest, so no
    /// corrupt node can withhold this process's conclusions afterwards.
    is_finished: bool,
}

impl StartCheck {
    pub(super) fn new(context: &Context) -> Self {
        let cells = list_required_cells(&context.cluster, context.id);
        let members = cells.iter().flat_map(|(_, cell)| &cell.members);
        let unmerged_peers: BTreeSet<_> = members.map(|member| member.node_id).collect();
        let find_incarnation = |node_id| context.cluster.get_current_incarnation(node_id);
        let is_approved = find_incarnation(context.id)
            .is_some_and(|(approved, _)| approved.public_key == context.identity.get_public_key());
        Self {
            is_restart: is_approved || has_entries(context),
            stored_incarnations: (unmerged_peers.iter())
                .filter_map(|node_id| Some((*node_id, find_incarnation(*node_id)?.1)))
                .collect(),
            retired_layout: find_retired_layout(context),
            unmerged_peers,
            ..Self::default()
        }
    }
}

impl Context {
    /// K3: returns whether a peer may have a layout from before this process that it has yet to merge.
    pub(crate) fn may_have_outdated_state(&self) -> bool {
        self.gossip.start_check.may_be_outdated
    }

    /// S7: returns whether this node's disk can precede the moves out of a retired layout.
    pub(crate) fn has_missed_retirement(&self) -> bool {
        self.gossip.start_check.has_missed_retirement
    }

    /// Notes the `changes` that the cluster file has added to the stored state at the start.
    pub(crate) fn record_file_changes(&mut self, changes: &[SignedChange]) {
        let (mut has_retirement, mut approved_nodes) = (false, BTreeSet::new());
        for body in changes.iter().filter_map(|signed| signed.parse_body().ok()) {
            for record in body.get_records() {
                has_retirement |= matches!(record, Record::RetireLayout(_));
                if let Record::Incarnation(approved) = record {
                    approved_nodes.insert(approved.node_id);
                }
            }
        }
        // No process has served from a disk that lacks its approval.
        if self.incarnation.is_none() || approved_nodes.contains(&self.id) {
            self.gossip.start_check.is_restart = has_entries(self);
            return;
        }
        let check = &mut self.gossip.start_check;
        check.has_missed_retirement |= has_retirement;
        check.stored_incarnations.retain(|node_id, _| !approved_nodes.contains(node_id));
    }
}

fn has_entries(context: &Context) -> bool {
    context.keys.get_entries().range(..).next().is_some()
}

/// T3: returns whether `peer` also waits for the voters if the whole cell starts. A new incarnation and
/// a node of the previous release do not.
pub(super) fn waits_for_voters(context: &Context, peer: NodeId) -> bool {
    let current = context.cluster.get_current_incarnation(peer).map(|(_, digest)| digest);
    context.gossip.start_check.stored_incarnations.get(&peer) == current.as_ref()
        && context.links.get_format(peer).is_none_or(|format| format >= MIN_VOTER_WAIT_FORMAT)
}

/// Evaluates the [`StartCheck`] again. Called for each message of the links, and once per tick.
pub(super) fn update_start_check(context: &mut Context) {
    if context.gossip.start_check.is_finished || context.state != NodeState::Serving {
        return;
    }
    let (now, retired_layout) = (context.get_now(), find_retired_layout(context));
    let merged_peers = list_merged_peers(context);
    let has_passed = |peer: &&NodeId| {
        context.find_condition(**peer).is_some_and(|condition| condition.has_checked_catalog)
    };
    let witness_count =
        merged_peers.intersection(&context.links.cell_peers).filter(has_passed).count();
    let is_new = context.gossip.approved_at.is_some();
    let check = &mut context.gossip.start_check;
    let serving_time = now - *check.serving_since.get_or_insert(now);
    check.unmerged_peers.retain(|peer| !merged_peers.contains(peer));
    // A node that has started without its approval has no earlier disk.
    check.has_missed_retirement |= !is_new && check.retired_layout != retired_layout;
    check.is_finished = witness_count >= THRESHOLD;

    let (gossip, check) = (&context.gossip, &context.gossip.start_check);
    // Nodes that a later layout has added are unknown, so anyone can open a link like theirs. Such a
    // link counts only at first, and while pages bring valid changes.
    let is_any_link_awaited =
        serving_time < LINK_TIMEOUT || now - gossip.staging.progressed_at < LINK_TIMEOUT;
    let is_awaited = |link: &Link| {
        link.sync.announced_tag.is_some()
            && !link.sync.has_ended_pull
            && !link.sync.is_current(gossip)
            && (is_any_link_awaited
                || link.get_sender().is_some_and(|peer| check.unmerged_peers.contains(&peer)))
    };
    // Those nodes need some time to dial this process.
    let may_be_outdated = !check.is_finished
        && ((check.is_restart && serving_time < UNRESPONSIVE_AFTER)
            || context.links.links.values().any(is_awaited));
    if may_be_outdated != check.may_be_outdated {
        context.gossip.start_check.may_be_outdated = may_be_outdated;
        context.emit_event(Event::CatalogRoundChanged);
    }
}

fn find_retired_layout(context: &Context) -> Option<LayoutId> {
    context.cluster.get_retired_layouts().next().map(|placement| placement.get_id())
}

/// Returns the cells of which `node_id` needs a majority: its own in every active layout.
///
/// A node in no active layout still answers lookups, so it is assigned one cell of the newest.
pub(super) fn list_required_cells(
    cluster: &ClusterState,
    node_id: NodeId,
) -> Vec<(LayoutId, &Cell)> {
    let mut cells: Vec<_> = cluster
        .get_active_layouts()
        .filter_map(|placement| Some((placement.get_id(), placement.find_cell(node_id)?)))
        .collect();
    if let Some(newest) = cluster.get_newest_layout().filter(|_| cells.is_empty()) {
        let candidates = &newest.get_layout().cells;
        cells.push((newest.get_id(), &candidates[node_id.0 as usize % candidates.len()]));
    }
    cells
}

/// Returns, for each required cell, how many members `node_id` needs beyond `merged_peers`.
pub(super) fn count_merges(
    cluster: &ClusterState,
    node_id: NodeId,
    merged_peers: &BTreeSet<NodeId>,
) -> Vec<CellMerge> {
    let count_cell = |(layout_id, cell): (LayoutId, &Cell)| {
        let members = cell.members.iter().map(|member| member.node_id);
        let is_merged = |member: &NodeId| *member == node_id || merged_peers.contains(member);
        count_majority(cluster, (layout_id, cell.cell_id), members, is_merged)
    };
    list_required_cells(cluster, node_id).into_iter().map(count_cell).collect()
}

/// Returns the voters, if this node needs a majority of them.
pub(super) fn find_required_voters(context: &Context) -> Option<Voters> {
    (context.start_quorum == StartQuorum::Cluster).then(|| context.cluster.get_voters())?
}

/// Like [`count_merges`] for this node, and also for the voters that it requires.
pub(super) fn count_start_merges(
    context: &Context,
    merged_peers: &BTreeSet<NodeId>,
) -> Vec<CellMerge> {
    let mut merges = count_merges(&context.cluster, context.id, merged_peers);
    let voters = find_required_voters(context);
    merges.extend(voters.map(|voters| count_voter_merges(context, voters, merged_peers)));
    merges
}

/// Like [`count_merges`] for the `voters`.
pub(super) fn count_voter_merges(
    context: &Context,
    Voters { layout, node_ids, .. }: Voters,
    merged_peers: &BTreeSet<NodeId>,
) -> CellMerge {
    let is_merged = |member: &NodeId| *member == context.id || merged_peers.contains(member);
    count_majority(
        &context.cluster,
        (layout, CellMerge::VOTERS_ID),
        node_ids.into_iter(),
        is_merged,
    )
}

fn count_majority(
    cluster: &ClusterState,
    (layout_id, cell_id): (LayoutId, u32),
    members: impl Iterator<Item = NodeId>,
    is_merged: impl Fn(&NodeId) -> bool,
) -> CellMerge {
    let (merged, unmerged_nodes): (Vec<_>, Vec<_>) =
        members.filter(|member| !cluster.is_removed(*member)).partition(is_merged);
    let majority = (merged.len() + unmerged_nodes.len()) / 2 + 1;
    let missing_count = majority.saturating_sub(merged.len());
    CellMerge { layout_number: layout_id.number, cell_id, missing_count, unmerged_nodes }
}

/// A state without a layout can be older than every key, so it has no majority.
pub(super) fn has_majorities(cells: &[CellMerge]) -> bool {
    !cells.is_empty() && cells.iter().all(|cell| cell.missing_count == 0)
}

/// Returns the states that the current operators confirm in `signed` for one process.
pub(super) fn list_confirmed_states(
    cluster: &ClusterState,
    signed: &SignedChange,
    process: (NodeId, BootId),
) -> Vec<StateDigest> {
    let Ok(Change::Records { records, .. }) = signed.parse_body() else { return Vec::new() };
    let digests = records.iter().filter_map(|record| match record {
        Record::ConfirmState(confirmation)
            if (confirmation.node_id, confirmation.boot_id) == process
                && cluster.get_operators().verify_approvals(signed).is_ok() =>
        {
            Some(confirmation.state_digest)
        }
        _ => None,
    });
    digests.collect()
}

/// Returns whether `message` serves only the receiver's own repair, which does not wait.
pub(super) fn is_own_repair(message: &Message) -> bool {
    use ReconcileMessage::{Changed, Page, Summary, View};
    use RepairMessage::{Count, RangeResponse, Response};
    matches!(
        message,
        Message::Reconcile(Summary { .. } | Page(_) | View(_) | Changed(_))
            | Message::Repair(Response { .. } | Count(_) | RangeResponse(_))
    )
}
