//! Merges the input as a signed change, and as the body of a change that the quorum has approved.

#![no_main]

use keymend_api::{ClusterFile, decode_json};
use keymend_protocol::Seed;
use keymend_protocol::cluster::{ClusterState, SignedChange};
use keymend_sim::SampleCluster;

thread_local! {
    static SAMPLE: SampleCluster = SampleCluster::start();
}

/// Merges `change`. The result must place keys, and must load again from a cluster file.
fn merge_change(state: &ClusterState, change: SignedChange) {
    let mut state = state.clone();
    if !state.merge_changes(&[change]).accepted.is_empty() {
        for placement in state.get_active_layouts() {
            assert!(
                placement.select_holders(Seed([1; 16])).is_sorted_by(|left, right| left < right)
            );
        }
        let loaded = ClusterFile::from_state(&state).to_state().expect("a saved state loads");
        assert_eq!(loaded.get_digest(), state.get_digest());
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| SAMPLE.with(|SampleCluster { cluster, .. }| {
    let state = cluster.get_cluster_state();
    if let Ok(change) = decode_json::<SignedChange>(input) {
        let digest = change.compute_digest();
        let was_known = state.get_changes().contains_key(&digest);
        // T1: the fuzzer has no operator key.
        assert!(was_known || state.clone().merge_changes(&[change]).accepted.is_empty());
    }
    let Ok(body) = str::from_utf8(input) else { return };
    let mut change = SignedChange::from_body(body.into());
    if change.parse_body().is_ok() {
        cluster.get_operator_keys()[..2].iter().for_each(|key| change.add_approval(key));
        change.add_submission(&cluster.get_operator_keys()[0], 0);
        merge_change(state, change);
    }
}));
