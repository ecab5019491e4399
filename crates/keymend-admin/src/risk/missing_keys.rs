//! The keys that holders know without having a share, so that no report shows a settled version.

use std::collections::{BTreeMap, BTreeSet};

use keymend_types::api::{KeyReport, KeyState};
use keymend_types::cluster::{ClusterState, KeyStatus};
use keymend_types::key::Stage;
use keymend_types::verdict::{Denial, HolderEvidence, KeyEvidence, Verdict, decide_verdict};
use keymend_types::{KeyId, NodeId};

/// The reports of each node that answered.
pub(super) type Inspections = BTreeMap<NodeId, Vec<KeyReport>>;

/// Returns whether the node has failed to repair the key, and has no settled version of it.
pub(super) fn is_missing(report: &KeyReport) -> bool {
    matches!(report.state, KeyState::Blocked(_) | KeyState::Unrecoverable)
        && report.versions.iter().all(|version| version.stage != Stage::Settled)
}

/// Returns evidence for `key_id` in all active layouts, without any answer.
pub(super) fn create_evidence(state: &ClusterState, key_id: KeyId) -> KeyEvidence {
    let layouts = state.get_active_layouts();
    KeyEvidence::new(layouts.map(|layout| layout.select_holders(key_id.get_seed())))
}

/// Returns the keys that 3 holders miss, or all holders that have answered. No certificate proves
/// them, so the word of 2 holders against a third is not enough.
pub(super) fn list_missing_keys(
    state: &ClusterState,
    inspections: &Inspections,
) -> BTreeSet<KeyId> {
    let mut reporters = BTreeMap::<_, BTreeSet<_>>::new();
    for (node_id, reports) in inspections {
        for report in reports.iter().filter(|report| is_missing(report)) {
            reporters.entry(report.key_id).or_default().insert(*node_id);
        }
    }
    reporters.retain(|key_id, reporters| {
        let mut evidence = create_evidence(state, *key_id);
        for holder in evidence.placements.iter().flatten().filter(|id| inspections.contains_key(id))
        {
            let denial = reporters.contains(holder).then_some(Denial::Lost);
            evidence
                .holders
                .insert(*holder, HolderEvidence { denial, ..HolderEvidence::default() });
        }
        let is_unanimous = !evidence.holders.is_empty()
            && evidence.holders.keys().all(|holder| reporters.contains(holder));
        state.get_key_status(key_id) != KeyStatus::Destroyed
            && (is_unanimous || decide_verdict(&evidence) == Verdict::Lost)
    });
    reporters.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use keymend_types::api::BlockReason;

    use super::*;
    use crate::test_support::build_state;

    /// Each character is one holder: `M` misses the key, `-` does not report it, and `?` is silent.
    #[test]
    fn key_is_missing_on_the_word_of_three_holders_or_of_all_that_answer() {
        let report = KeyReport {
            key_id: KeyId([7; 40]),
            scheme: None,
            state: KeyState::Blocked(BlockReason::HolderUnreachable(NodeId(5))),
            waits: Vec::new(),
            versions: Vec::new(),
            settled_record: None,
        };
        for (answers, expected_count) in
            [("MMM--", 1), ("M????", 1), ("MM-??", 0), ("MM---", 0), ("?????M", 0)]
        {
            let inspections = ((1..).map(NodeId).zip(answers.chars()))
                .filter(|(_, answer)| *answer != '?')
                .map(|(id, answer)| (id, Vec::from_iter((answer == 'M').then(|| report.clone()))));
            let key_ids = list_missing_keys(&build_state(), &inspections.collect());
            assert_eq!(key_ids.len(), expected_count, "{answers}");
        }
    }
}
