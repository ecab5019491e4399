//! Correctness of share repair, and its refusals.

use super::support::*;
use crate::{
    Commitments, Error, Quorum, SecretScalar, ShareIndex,
    group::{Group, Scalar, dispatch},
    repair::*,
};

/// Returns a context whose node fields are constant, so that only the indexes distinguish it.
pub fn build_context(target: ShareIndex, helpers: Quorum) -> RepairContext {
    RepairContext {
        cluster_id: [4; 16],
        record_digest: RECORD_DIGEST,
        target,
        requester_node_id: 5,
        requester_incarnation: [6; 16],
        helpers,
        helper_node_ids: [7, 8, 9],
    }
}

/// Returns the 4 contexts in which `target` can be repaired.
pub fn list_contexts(target: ShareIndex) -> impl Iterator<Item = RepairContext> {
    let helper_sets = Quorum::ALL.into_iter().filter(move |helpers| !helpers.contains(target));
    helper_sets.map(move |helpers| build_context(target, helpers))
}

pub fn derive_seed(first: ShareIndex, second: ShareIndex) -> MaskSeed {
    MaskSeed::from_bytes([(1 << first.get()) | (1 << second.get()); 32])
}

pub fn list_peers(context: &RepairContext, helper: ShareIndex) -> [ShareIndex; 2] {
    let mut peers = context.helpers.get_indexes().into_iter().filter(|peer| *peer != helper);
    [(); 2].map(|()| peers.next().unwrap())
}

pub fn collect_contributions(key: &SharedKey, context: &RepairContext) -> [SecretScalar; 3] {
    context.helpers.get_indexes().map(|helper| {
        let seeds = list_peers(context, helper).map(|peer| derive_seed(helper, peer));
        compute_contribution(key.get_share(helper), context, seeds.each_ref()).unwrap()
    })
}

#[track_caller]
fn assert_rejects_sum(key: &SharedKey, target: ShareIndex, contributions: &[SecretScalar; 3]) {
    let result = combine_contributions(key.curve, &key.commitments, target, contributions);
    assert_eq!(result.unwrap_err(), Error::ShareMismatch(target));
}

/// P5, and R1: a repeated request gets the same answer.
#[test]
fn restore_exact_share_from_every_helper_set() {
    run_on_all_groups(|curve, rng| {
        let key = SharedKey::create_random(curve, rng);
        for context in ShareIndex::ALL.into_iter().flat_map(list_contexts) {
            let contributions = collect_contributions(&key, &context);
            assert_eq!(contributions, collect_contributions(&key, &context));
            let share =
                combine_contributions(curve, &key.commitments, context.target, &contributions)
                    .unwrap();
            assert_eq!(share.get_index(), context.target);
            assert_eq!(share.expose_secret(), key.get_share(context.target).expose_secret());
        }
    });
}

/// R3.
#[test]
fn reject_invalid_helper_set() {
    run_on_all_groups(|curve, rng| {
        let key = SharedKey::create_random(curve, rng);
        let seeds = [1, 2].map(|byte| MaskSeed::from_bytes([byte; 32]));
        let contribute = |target, helpers| {
            let context = build_context(build_index(target), build_quorum(helpers));
            compute_contribution(&key.shares[0], &context, seeds.each_ref()).unwrap_err()
        };
        assert_eq!(contribute(2, [1, 2, 3]), Error::TargetAmongHelpers(build_index(2)));
        assert_eq!(contribute(1, [1, 2, 3]), Error::TargetAmongHelpers(build_index(1)));
        assert_eq!(contribute(5, [2, 3, 4]), Error::IndexOutsideQuorum(build_index(1)));
    });
}

/// R2.
#[test]
fn reject_invalid_pairwise_seed() {
    run_on_all_groups(|curve, rng| {
        let key = SharedKey::create_random(curve, rng);
        let context = build_context(build_index(5), Quorum::ALL[0]);
        let contribute = |bytes: [u8; 2]| {
            let seeds = bytes.map(|byte| MaskSeed::from_bytes([byte; 32]));
            compute_contribution(&key.shares[1], &context, seeds.each_ref())
        };
        for bytes in [[1, 1], [0, 1], [1, 0]] {
            assert_eq!(contribute(bytes), Err(Error::InvalidMaskSeeds));
        }
        let mut contributions = collect_contributions(&key, &context);
        contributions[1] = contribute([1, 2]).unwrap();
        assert_rejects_sum(&key, context.target, &contributions);
    });
    let [first, again, second] = [1, 1, 2].map(|byte| MaskSeed::from_bytes([byte; 32]).get_id());
    assert_eq!(first, again);
    assert_ne!(first, second);
}

/// R1.
#[test]
fn separate_masks_by_context() {
    let base = build_context(build_index(5), Quorum::ALL[0]);
    let contexts = [
        base,
        RepairContext { cluster_id: [0; 16], ..base },
        RepairContext { record_digest: [0; 32], ..base },
        RepairContext { target: build_index(4), ..base },
        RepairContext { requester_node_id: 0, ..base },
        RepairContext { requester_incarnation: [0; 16], ..base },
        RepairContext { helpers: Quorum::ALL[1], ..base },
        RepairContext { helper_node_ids: [0, 8, 9], ..base },
        RepairContext { helper_node_ids: [7, 0, 9], ..base },
        RepairContext { helper_node_ids: [7, 8, 0], ..base },
    ];
    let mut masks = std::collections::BTreeSet::new();
    for seed in [1, 2].map(|byte| MaskSeed::from_bytes([byte; 32])) {
        for pair in [[1, 2], [1, 3], [2, 3]] {
            for context in &contexts {
                let mask = seed.derive_mask::<k256::Scalar>(context, pair.map(build_index));
                assert!(
                    masks.insert(mask.encode_bytes()),
                    "mask repeats for {pair:?}, {context:?}"
                );
            }
        }
    }
}

/// P2.
#[test]
fn reject_modified_or_mixed_contributions() {
    run_on_all_groups(|curve, rng| {
        let [key, other_key] = [(); 2].map(|()| SharedKey::create_random(curve, rng));
        let context = build_context(build_index(5), Quorum::ALL[0]);
        let honest = collect_contributions(&key, &context);
        let substitutes = [
            honest.each_ref().map(corrupt_secret),
            collect_contributions(&other_key, &context),
            collect_contributions(&key, &RepairContext { record_digest: [0; 32], ..context }),
            collect_contributions(&key, &RepairContext { helpers: Quorum::ALL[1], ..context }),
        ];
        for (position, substitute) in substitutes.iter().flat_map(|set| set.iter().enumerate()) {
            let mut contributions = honest.clone();
            contributions[position] = substitute.clone();
            assert_rejects_sum(&key, context.target, &contributions);
        }
    });
}

fn add_integer<S: Scalar>(secret: &SecretScalar, addend: i64) -> SecretScalar {
    SecretScalar::from_scalar(
        &(*secret.decode_scalar::<S>().unwrap() + S::from_fraction(addend, 1)),
    )
}

#[test]
fn reject_errors_that_cancel_across_keys() {
    run_on_all_groups(|curve, rng| {
        let context = build_context(build_index(5), Quorum::ALL[0]);
        for error in [1, -1] {
            let key = SharedKey::create_random(curve, rng);
            let mut contributions = collect_contributions(&key, &context);
            contributions[0] = dispatch!(curve, G => add_integer::<<G as Group>::Scalar>(&contributions[0], error));
            assert_rejects_sum(&key, context.target, &contributions);
        }
    });
}

/// R5: two helpers shift the polynomial by `x·(x - 3)`, which keeps the key and the share of the
/// honest helper 3. Only the true commitments expose the shift, so they must come from all helpers.
#[test]
fn reject_shifted_share_under_true_commitments_only() {
    run_on_all_groups(|curve, rng| {
        let key = SharedKey::create_random(curve, rng);
        let context = build_context(build_index(5), Quorum::ALL[0]);
        let mut contributions = collect_contributions(&key, &context);
        let mut shifted = key.commitments.0;
        dispatch!(curve, G => {
            contributions[0] = add_integer::<<G as Group>::Scalar>(&contributions[0], 5 * (5 - 3));
            for (degree, coefficient) in [(1, -3), (2, 1)] {
                let shift = G::multiply_generator(&Scalar::from_fraction(coefficient, 1));
                shifted[degree] = G::encode_point(&(G::decode_point(&shifted[degree]).unwrap() + shift));
            }
        });
        assert_rejects_sum(&key, context.target, &contributions);
        combine_contributions(curve, &Commitments(shifted), context.target, &contributions)
            .unwrap();
    });
}

/// R11: a wrong sum or an invalid point fails its own share, and no other share of the batch.
#[test]
fn check_each_share_of_a_batch() {
    run_on_all_groups(|curve, rng| {
        let keys: Vec<_> = (0..20).map(|_| SharedKey::create_random(curve, rng)).collect();
        let contexts = ShareIndex::ALL.into_iter().flat_map(list_contexts);
        let mut inputs: Vec<_> = (keys.iter().zip(contexts))
            .map(|(key, context)| {
                (key.commitments, context.target, collect_contributions(key, &context))
            })
            .collect();
        // The two errors cancel in the sum of the shares.
        (inputs[1].2[0], inputs[2].2[0]) = (inputs[2].2[0].clone(), inputs[1].2[0].clone());
        inputs[11].0.0[2].0.fill(0xff);
        let batch: Vec<_> = inputs
            .iter()
            .map(|(commitments, target, values)| (commitments, *target, values))
            .collect();
        let results = combine_contribution_batch(curve, &batch);
        assert_eq!(results.len(), keys.len());
        for (index, result) in results.iter().enumerate() {
            let expected = keys[index].get_share(inputs[index].1).expose_secret();
            let expected = (![1, 2, 11].contains(&index)).then_some(expected);
            assert_eq!(
                result.as_ref().ok().map(|share| share.expose_secret()),
                expected,
                "index {index}"
            );
        }
    });
}
