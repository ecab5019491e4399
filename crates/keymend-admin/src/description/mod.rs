//! Describes a change in plain words. An approver trusts only this text, so it omits no effect and
//! escapes every string that the proposer chose.

mod control;
mod transfer;

use std::collections::BTreeMap;

use keymend_types::NodeId;
use keymend_types::cluster::{
    Annotation, Change, ClusterState, KeyRisk, KeyStatus, KeyStatusRecord, Layout, NodeRecord,
    OperatorSet, Placement, Record, SignedChange, estimate_moved_fraction,
};

use self::control::{describe_client, describe_freeze, describe_policy, describe_revival};
pub use self::control::{describe_grants, describe_operator, describe_scope, describe_target};
use self::transfer::{describe_carried_restriction, describe_import, describe_recovery_set};
use crate::checks::rotation::list_omissions;
use crate::text::{format_list, format_timestamp};

/// Returns one sentence per effect of `change` on `state`.
pub fn describe_change(change: &Change, state: &ClusterState) -> Vec<String> {
    match change {
        Change::Genesis { operators, .. } => {
            describe_operators("Create a cluster with these operators", operators, state)
        }
        Change::Rotation { operators, carried, .. } => {
            let mut lines =
                describe_operators("Replace all operators with these", operators, state);
            let previous_threshold = state.get_operators().get_threshold();
            if operators.get_threshold() < previous_threshold {
                lines.push(format!("This LOWERS the quorum from {previous_threshold}."));
            }
            let retired = state.get_operators().get_keys().difference(operators.get_keys());
            lines.extend(
                retired
                    .map(|key| format!("Retire the operator {}.", describe_operator(key, state))),
            );
            lines.push(format!("Keep {} earlier changes valid.", carried.len()));
            for digest in list_omissions(change, state) {
                lines.push(format!(
                    "OMIT change {digest}. It grants nothing until the new operators adopt it:"
                ));
                lines.extend(quote_change(&state.get_changes()[&digest], state));
            }
            lines
        }
        Change::Records { records, .. } => {
            records.iter().flat_map(|record| describe_record(record, state)).collect()
        }
    }
}

/// Describes a change that another one names, indented.
pub(crate) fn quote_change(signed: &SignedChange, state: &ClusterState) -> Vec<String> {
    let mut lines = match signed.parse_body() {
        Ok(change) => describe_change(&change, state),
        Err(_) => vec!["It is malformed.".into()],
    };
    if signed.get_min_versions().find_node_upgrade().is_some() {
        lines.push("It may have further effects, which only a later release can show.".into());
    }
    lines.iter().map(|line| format!("  {line}")).collect()
}

fn describe_operators(action: &str, operators: &OperatorSet, state: &ClusterState) -> Vec<String> {
    let (threshold, keys) = (operators.get_threshold(), operators.get_keys());
    let title =
        format!("{action}, of which {threshold} of {} must approve each change:", keys.len());
    let keys = keys.iter().map(|key| format!("  {}", describe_operator(key, state)));
    [title].into_iter().chain(keys).collect()
}

pub(crate) fn describe_record(record: &Record, state: &ClusterState) -> Vec<String> {
    let line = match record {
        Record::Layout(layout) => return describe_layout(layout, state),
        Record::Import(import) => return describe_import(import),
        Record::CarriedRestriction(record) => return describe_carried_restriction(record),
        Record::RecoverySet(set) => return describe_recovery_set(set),
        Record::Adopt(digest) => format!("Adopt the omitted change {digest}, with these effects:"),
        Record::AdoptedHeader(_) => return Vec::new(),
        Record::OverrideLock(entry) => {
            format!(
                "Abandon the log entry {entry}, which an interrupted command may have committed."
            )
        }
        Record::ClusterVersion(version) => format!(
            "FINALIZE the upgrade to keymend {version}: no node can run an earlier release any more."
        ),
        Record::CancelImport(import_id) => {
            format!("Cancel the import {import_id}. No further key of it arrives.")
        }
        Record::Annotation(annotation) => describe_annotation(annotation),
        Record::Lift(body) => return describe_lift(&SignedChange::from_body(body.clone()), state),
        Record::Node(NodeRecord { node_id, removed: true, .. }) => {
            format!("Remove node {node_id} from the cluster.")
        }
        Record::Node(NodeRecord { node_id, zone, peer_address, api_address, .. }) => {
            format!(
                "Register node {node_id} in zone {zone:?}, with peer address {peer_address:?} and API address {api_address:?}."
            )
        }
        Record::Incarnation(incarnation) => {
            // The approver's cluster file may lack the incarnation that is fenced.
            let fencing = (incarnation.number > 1)
                .then(|| format!(" Incarnation {} is fenced.", incarnation.number - 1));
            let proposal_time = (incarnation.proposed_at_ms > 0)
                .then(|| format!(", proposed at {}", format_timestamp(incarnation.proposed_at_ms)));
            format!(
                "Give all shares of node {} to the holder of the public key {} (incarnation {}{}).{}",
                incarnation.node_id,
                const_hex::encode(incarnation.public_key.0),
                incarnation.number,
                proposal_time.unwrap_or_default(),
                fencing.unwrap_or_default()
            )
        }
        Record::RetireLayout(layout_id) => {
            format!(
                "Retire layout {}. A key that has not left it can no longer be found.",
                layout_id.number
            )
        }
        Record::RetirementTarget(retirement) => format!(
            "Record that all keys of layout {} have reached layout {}.",
            retirement.retired.number, retirement.target.number
        ),
        Record::AcceptKeyLoss(node_id) => format!(
            "ACCEPT THE LOSS, without a limit, of any keys that have fewer than 3 shares without \
             the disk of node {node_id}. They do not sign again unless an old disk is salvaged."
        ),
        Record::AcceptKeyRisk(risk) => format!(
            "ACCEPT {}, at most: without the disk of node {}, {}. A waiting key signs again when \
             those nodes return with their disks, and a lost key only if an old disk is salvaged.",
            if risk.lost_key_count > 0 || risk.may_have_undiscovered_keys {
                "THE LOSS"
            } else {
                "THE OUTAGE"
            },
            format_list(&risk.node_ids),
            describe_risk(risk)
        ),
        Record::ConfirmState(confirmation) => format!(
            "Let the process {} of node {} serve with the cluster state {}, without a majority of \
             its cell. It ignores any revocation or disabled key that this state lacks.",
            confirmation.boot_id, confirmation.node_id, confirmation.state_digest
        ),
        Record::MoveRate(rate) if rate.keys_per_second == 0 => "Pause the movement of keys.".into(),
        Record::MoveRate(rate) => {
            format!("Let each node start {} key moves per second.", rate.keys_per_second)
        }
        Record::Client(client) => describe_client(client, state),
        Record::Policy(policy) => return describe_policy(policy),
        Record::Freeze(freeze) => describe_freeze(freeze, state),
        Record::OperatorName(record) => {
            format!(
                "Name the operator {} {:?}.",
                describe_operator(&record.public_key, state),
                record.name
            )
        }
        Record::KeyStatus(KeyStatusRecord { key_id, status, sequence }) => match status {
            KeyStatus::Enabled | KeyStatus::Disabled => {
                let verb = if *status == KeyStatus::Enabled { "Enable" } else { "Disable" };
                let is_cancellation = state.find_status_record(key_id).is_some_and(|present| {
                    present.status == KeyStatus::Destroyed && present.sequence <= *sequence
                });
                let warning = if is_cancellation { " This CANCELS its destruction." } else { "" };
                format!("{verb} key {key_id}.{warning}")
            }
            KeyStatus::PendingDestruction { not_before_ms } => {
                let warning = match state.get_key_status(key_id) {
                    KeyStatus::PendingDestruction { not_before_ms: end_ms }
                        if end_ms > *not_before_ms =>
                    {
                        format!(
                            " This SHORTENS its waiting period, which would end at {}.",
                            format_timestamp(end_ms)
                        )
                    }
                    _ => String::new(),
                };
                format!(
                    "Disable key {key_id}, and allow its destruction from {}.{warning}",
                    format_timestamp(*not_before_ms)
                )
            }
            KeyStatus::Destroyed => {
                format!("DESTROY key {key_id}. Its shares are erased, and it never signs again.")
            }
        },
    };
    vec![line]
}

/// Returns a clause that states every limit of `risk`.
pub(crate) fn describe_risk(risk: &KeyRisk) -> String {
    let mut text = format!("{} keys are lost", risk.lost_key_count);
    if risk.waiting_key_count > 0 {
        // Approvers must see the whole list.
        let node_ids: Vec<_> = risk.unreachable_nodes.iter().map(NodeId::to_string).collect();
        text += &format!(
            ", and {} keys wait for nodes {}",
            risk.waiting_key_count,
            node_ids.join(", ")
        );
    }
    if risk.may_have_undiscovered_keys {
        text += ", and any number of keys that no live node knows may be lost";
    }
    text
}

fn describe_annotation(annotation: &Annotation) -> String {
    match annotation {
        Annotation::ExpectedRestrictions(_) => {
            "Apply this only if no freeze and no policy has begun or ended since the proposal."
                .into()
        }
        Annotation::ComparedImports { has_names, earlier_count } => format!(
            "Record that {} key of this import has a name, and that {earlier_count} earlier imports \
             were checked for its public keys.",
            if *has_names { "a" } else { "no" }
        ),
        Annotation::PublicKeyHash { key_id, hash } => format!(
            "Record the hash {} of the public key of key {key_id}, for the approvers of later imports.",
            const_hex::encode(hash)
        ),
        Annotation::ReturningKeys { key_count } => {
            format!("Record that the cluster has had {key_count} keys of this restore before.")
        }
    }
}

fn describe_lift(lifted: &SignedChange, state: &ClusterState) -> Vec<String> {
    let is_part_of_freeze = |record: &Record| {
        matches!(record, Record::Freeze(_) | Record::Adopt(_) | Record::AdoptedHeader(_))
    };
    let digest = lifted.compute_digest();
    let title = match lifted.parse_body() {
        Ok(Change::Records { records, .. }) if records.iter().all(is_part_of_freeze) => {
            format!("UNFREEZE what change {digest} froze. It said:")
        }
        _ => format!(
            "Lift the omitted change {digest}. What it forbids is PERMITTED again, and keys that \
             depend on its layouts, nodes or cancellations can be LOST. It said:"
        ),
    };
    let mut lines = [vec![title], quote_change(lifted, state)].concat();
    if let Ok(Change::Records { records, .. }) = lifted.parse_body() {
        lines.extend(records.iter().filter_map(|record| match record {
            Record::Freeze(freeze) => describe_revival(freeze, state),
            _ => None,
        }));
    }
    lines
}

fn describe_layout(layout: &Layout, state: &ClusterState) -> Vec<String> {
    let earlier = state.get_active_layouts().chain(state.get_retired_layouts());
    let earlier = earlier.filter(|other| other.get_id().number < layout.number);
    let previous = earlier.max_by_key(|other| other.get_id());
    let (old, new) = (
        previous.map(|previous| index_members(previous.get_layout())).unwrap_or_default(),
        index_members(layout),
    );
    let mut lines = vec![format!(
        "Adopt layout {} with {} nodes in {} cell(s).",
        layout.number,
        new.len(),
        layout.cells.len()
    )];
    let assigned = new.iter().filter(|(node_id, assignment)| old.get(node_id) != Some(assignment));
    lines.extend(assigned.map(|(node_id, (cell_id, zone))| {
        format!("  Node {node_id} joins cell {cell_id} in zone {zone:?}.")
    }));
    let drained = old.keys().filter(|node_id| !new.contains_key(node_id));
    lines.extend(
        drained
            .map(|node_id| format!("  Node {node_id} leaves, and its keys move to other nodes.")),
    );
    if layout.has_weights() {
        let weights =
            layout.cells.iter().map(|cell| format!("{}: {}", cell.cell_id, cell.get_weight()));
        let weights = Vec::from_iter(weights).join(", ");
        lines.push(format!(
            "  The cells get keys by the weights {weights}. SDKs before 0.2.0-alpha.4 stop."
        ));
    }
    if let (Some(previous), Ok(next)) = (previous, Placement::new(layout.clone())) {
        lines.push(format!(
            "  About {:.1}% of the keys move.",
            100.0 * estimate_moved_fraction(previous, &next)
        ));
    }
    lines
}

fn index_members(layout: &Layout) -> BTreeMap<NodeId, (u32, &str)> {
    let members =
        layout.cells.iter().flat_map(|cell| cell.members.iter().map(move |member| (cell, member)));
    members.map(|(cell, member)| (member.node_id, (cell.cell_id, member.zone.as_str()))).collect()
}
