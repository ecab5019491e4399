//! The order of `cluster history`. What the changes prove ranks above the times that operators claim.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::cluster::{Change, ClusterState, Record, SignedChange};
use keymend_protocol::{ChangeDigest, KeyId, NodeId};

/// Something whose records are numbered.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Node(NodeId),
    Incarnation(NodeId),
    Layout,
    MoveRate,
    Client(PublicKey),
    Key(KeyId),
    OperatorName(PublicKey),
    RecoverySet,
}

/// The index of the operator link, whether the change follows that link, its time and its digest.
type SortKey = (usize, bool, Option<u64>, ChangeDigest);

/// Returns the valid changes of `state`, oldest first: by operator link, then after the changes that
/// they replace, and then by `get_time_ms`.
pub fn sort_changes(
    state: &ClusterState,
    get_time_ms: impl Fn(&SignedChange) -> Option<u64>,
) -> Result<Vec<ChangeDigest>> {
    let mut changes = BTreeMap::new();
    for (digest, signed) in state.get_changes() {
        changes.insert(*digest, signed.parse_body()?);
    }
    let chain = state.get_operator_chain();
    let build_key = |digest: ChangeDigest| -> SortKey {
        let is_carried_by = |link: &ChangeDigest| matches!(&changes[link], Change::Rotation { carried, .. } if carried.contains(&digest));
        let link_index = chain.iter().position(|link| *link == digest);
        let first_carrier = || chain.iter().position(is_carried_by).unwrap_or(chain.len());
        let time_ms = get_time_ms(&state.get_changes()[&digest]);
        (link_index.unwrap_or_else(|| first_carrier() - 1), link_index.is_none(), time_ms, digest)
    };
    let keys: BTreeMap<_, _> = changes.keys().map(|digest| (*digest, build_key(*digest))).collect();
    let predecessors = list_predecessors(&changes);
    let mut stack: Vec<_> = keys.values().map(|key| (*key, false)).collect();
    stack.sort_unstable_by(|left, right| right.cmp(left));
    // A depth-first search, which also ends if concurrent changes replace each other.
    let (mut visited, mut sorted) = (BTreeSet::new(), Vec::new());
    while let Some((key @ (link_index, .., digest), is_expanded)) = stack.pop() {
        if is_expanded {
            sorted.push(digest);
        } else if visited.insert(digest) {
            stack.push((key, true));
            let earlier = predecessors.get(&digest).into_iter().flatten();
            let earlier = earlier.filter_map(|other| keys.get(other));
            let earlier: BTreeSet<_> = earlier.filter(|other| other.0 == link_index).collect();
            stack.extend(earlier.into_iter().rev().map(|other| (*other, false)));
        }
    }
    Ok(sorted)
}

/// Returns, for each change, those that it directly replaces, lifts or retires.
fn list_predecessors(
    changes: &BTreeMap<ChangeDigest, Change>,
) -> BTreeMap<ChangeDigest, BTreeSet<ChangeDigest>> {
    let mut predecessors = BTreeMap::<_, BTreeSet<_>>::new();
    let mut histories = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    let mut retirements = Vec::new();
    for (digest, change) in changes {
        let named = predecessors.entry(*digest).or_default();
        for record in change.get_records() {
            match record {
                Record::Lift(body) => {
                    named.extend([SignedChange::from_body(body.clone()).compute_digest()])
                }
                Record::Policy(policy) => named.extend(&policy.replaces),
                Record::RetireLayout(layout_id) => retirements.push((*digest, layout_id.number)),
                _ => {}
            }
            if let Some((subject, rank)) = get_rank(record) {
                histories.entry(subject).or_default().entry(rank).or_default().push(*digest);
            }
        }
    }
    for history in histories.values() {
        for (earlier, later) in history.values().zip(history.values().skip(1)) {
            later
                .iter()
                .for_each(|digest| predecessors.entry(*digest).or_default().extend(earlier));
        }
    }
    // A layout is retired after the adoption of its successor.
    for (digest, number) in retirements {
        let layouts = histories.get(&Subject::Layout);
        let successors =
            layouts.and_then(|layouts| Some(layouts.range(u64::from(number) + 1..).next()?.1));
        predecessors.entry(digest).or_default().extend(successors.into_iter().flatten());
    }
    predecessors
}

/// Returns the subject of `record`, and a number that is higher in the records that follow it.
fn get_rank(record: &Record) -> Option<(Subject, u64)> {
    Some(match record {
        Record::Node(node) => (Subject::Node(node.node_id), node.sequence),
        Record::Incarnation(approval) => (Subject::Incarnation(approval.node_id), approval.number),
        Record::Layout(layout) => (Subject::Layout, layout.number.into()),
        Record::MoveRate(rate) => (Subject::MoveRate, rate.sequence),
        Record::Client(client) => (Subject::Client(client.public_key), client.sequence),
        Record::KeyStatus(key) => (Subject::Key(key.key_id), key.sequence),
        Record::OperatorName(name) => (Subject::OperatorName(name.public_key), name.sequence),
        Record::RecoverySet(set) => (Subject::RecoverySet, set.sequence),
        _ => return None,
    })
}
