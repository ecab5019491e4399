//! R2 to R5: the exchange between a requester and its helpers.

use std::collections::BTreeSet;
use std::sync::Arc;

use curve25519_dalek::Scalar;
use keymend_crypto::{Quorum, SecretScalar, ShareIndex};
use keymend_protocol::api::{BlockReason, KeyState};
use keymend_protocol::key::{CertifiedRecord, RecordError};
use keymend_protocol::message::Message;
use keymend_protocol::repair::{Contribution, RepairMessage, RepairTarget, select_record_sender};
use keymend_protocol::{Alarm, NodeId, RecordDigest};
use keymend_sim::Cluster;

use crate::support::*;

fn create_target(key: &CertifiedRecord, helpers: [u8; 3]) -> RepairTarget {
    let helpers = Quorum::new(helpers.map(|index| ShareIndex::new(index).unwrap())).unwrap();
    RepairTarget {
        key_id: key.record.key_id,
        digest: key.record.compute_version_id().digest,
        helpers,
    }
}

/// Returns the value that `helper` sends to `requester`, or `None` for a refusal.
fn request_contribution(
    cluster: &mut Cluster,
    requester: NodeId,
    helper: NodeId,
    target: RepairTarget,
) -> Option<[u8; 32]> {
    let responses = record_messages(cluster, |_, recipient, message| match message {
        Message::Repair(RepairMessage::Response { contribution, .. }) => Some((
            recipient,
            contribution.as_ref().map(|contribution| *contribution.value.expose_bytes()),
        )),
        _ => None,
    });
    assert!(cluster.inject_message(
        requester,
        helper,
        RepairMessage::Request { target, needs_record: false }
    ));
    cluster.run_for(SECOND / 10);
    // R4: the one response goes to the requester.
    let [(recipient, value)] = responses.borrow()[..] else { panic!("expected one response") };
    assert_eq!(recipient, requester);
    value
}

/// Applies `edit` to each contribution that one of `byzantine_nodes` sends.
fn edit_contributions(
    cluster: &mut Cluster,
    byzantine_nodes: Vec<NodeId>,
    edit: impl Fn(&mut Contribution) + 'static,
) {
    record_messages(cluster, move |sender, _, message| -> Option<()> {
        if byzantine_nodes.contains(&sender) {
            keymend_sim::edit_contributions(message, |_, answer| answer.iter_mut().for_each(&edit));
        }
        None
    });
}

fn add_scalar(contribution: &mut Contribution, offset: Scalar) {
    contribution.value = SecretScalar::from_bytes(
        (Scalar::from_bytes_mod_order(*contribution.value.expose_bytes()) + offset).to_bytes(),
    );
}

/// R3
#[test]
fn helper_answers_only_another_holder_for_a_valid_set_and_version() {
    let (mut cluster, old_key, key_id, holders) = start_with_key(6);
    let key = refresh_and_settle(&mut cluster, key_id);
    let (requester, helper, outsider) = (holders[0], holders[1], find_outsider(&cluster, &holders));
    let valid = create_target(&key, [2, 3, 4]);
    assert!(request_contribution(&mut cluster, requester, helper, valid).is_some());
    for (sender, target) in [
        (outsider, valid),
        (holders[2], valid),
        (requester, create_target(&key, [1, 2, 3])),
        (requester, create_target(&key, [3, 4, 5])),
        (requester, create_target(&old_key, [2, 3, 4])),
        (requester, RepairTarget { digest: RecordDigest([0; 32]), ..valid }),
    ] {
        assert_eq!(
            request_contribution(&mut cluster, sender, helper, target),
            None,
            "{sender} {target:?}"
        );
    }
}

/// R1, R2
#[test]
fn contribution_repeats_until_the_helpers_reconnect_and_needs_both_seeds() {
    let (mut cluster, key, _, [requester, helper, other, ..]) = start_with_key(5);
    let target = create_target(&key, [2, 3, 4]);
    let first = request_contribution(&mut cluster, requester, helper, target).unwrap();
    assert_eq!(request_contribution(&mut cluster, requester, helper, target), Some(first));
    cluster.disconnect_nodes(helper, other);
    cluster.run_for(2 * SECOND);
    assert_ne!(request_contribution(&mut cluster, requester, helper, target).unwrap(), first);
    cluster.crash_node(other);
    cluster.run_for(SECOND);
    assert_eq!(request_contribution(&mut cluster, requester, helper, target), None);
}

/// R2
#[test]
fn seed_mismatch_is_a_retry_without_an_alarm() {
    let (mut cluster, _, key_id, [requester, helper, .., down]) = start_with_key(5);
    cluster.crash_node(down);
    edit_contributions(&mut cluster, vec![helper], |contribution| {
        contribution.seed_ids[0] ^= 1;
        add_scalar(contribution, Scalar::ONE);
    });
    cluster.replace_node(requester);
    cluster.run_for(2 * SECOND);
    assert!(list_shares(&cluster, requester, key_id).is_empty());
    cluster.clear_frame_hook();
    cluster.wait_until("the key is recovered", |cluster| {
        get_key_state(cluster, requester, key_id) == KeyState::Recovered
    });
    assert!(cluster.list_alarms(requester).is_empty());
}

/// R5: a late answer to an earlier request, which did not ask for the record, looks like this.
#[test]
fn answer_without_the_record_is_a_retry_without_an_alarm() {
    let (mut cluster, _, key_id, [requester, helpers @ ..]) = start_with_key(5);
    let expected = list_shares(&cluster, requester, key_id);
    edit_contributions(&mut cluster, helpers.into(), |contribution| contribution.certified = None);
    cluster.replace_node(requester);
    cluster.wait_until_ready();
    assert_eq!(list_shares(&cluster, requester, key_id), expected);
    assert_eq!(cluster.list_alarms(requester), [] as [&Alarm; 0]);
}

/// R5
#[test]
fn wrong_contribution_is_routed_around_and_its_helper_is_named() {
    let mut named = BTreeSet::new();
    for offset in 1..5 {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        let expected = list_shares(&cluster, holders[0], key_id);
        edit_contributions(&mut cluster, vec![holders[offset]], |contribution| {
            add_scalar(contribution, Scalar::ONE)
        });
        cluster.replace_node(holders[0]);
        cluster.wait_until_ready();
        assert_eq!(list_shares(&cluster, holders[0], key_id), expected);
        for alarm in cluster.list_alarms(holders[0]) {
            assert!(
                matches!(alarm, Alarm::CommitmentCheckFailed { suspects, likeliest, .. } if suspects.contains(&holders[offset]) && *likeliest == [holders[offset]]),
                "{alarm}"
            );
            named.insert(offset);
        }
    }
    // The first helper set omits one of the 4.
    assert!(named.len() >= 3);
}

/// R5: the second set succeeds with the liar in it, so elimination alone would name an honest helper.
#[test]
fn helper_that_lies_once_cannot_shift_the_suspicion() {
    let mut alarm_count = 0;
    for offset in 1..5 {
        let (mut cluster, _, _, holders) = start_with_key(5);
        let has_lied = std::cell::Cell::new(false);
        edit_contributions(&mut cluster, vec![holders[offset]], move |contribution| {
            if !has_lied.replace(true) {
                add_scalar(contribution, Scalar::ONE);
            }
        });
        cluster.replace_node(holders[0]);
        cluster.wait_until_ready();
        for alarm in cluster.list_alarms(holders[0]) {
            let Alarm::CommitmentCheckFailed { suspects, .. } = alarm else { panic!("{alarm}") };
            assert!(suspects.contains(&holders[offset]), "{alarm}");
            alarm_count += 1;
        }
    }
    assert_eq!(alarm_count, 3);
}

/// R5
#[test]
fn two_wrong_helpers_block_the_key_and_install_nothing() {
    let (mut cluster, _, key_id, [requester, first, second, ..]) = start_with_key(5);
    let expected = list_shares(&cluster, requester, key_id);
    edit_contributions(&mut cluster, vec![first, second], |contribution| {
        add_scalar(contribution, Scalar::ONE)
    });
    cluster.replace_node(requester);
    cluster.run_for(5 * SECOND);
    assert_eq!(
        get_key_state(&cluster, requester, key_id),
        KeyState::Blocked(BlockReason::CommitmentCheckFailed)
    );
    assert!(list_shares(&cluster, requester, key_id).is_empty());
    // No helper is excluded for good.
    cluster.clear_frame_hook();
    cluster.wait_until_ready();
    assert_eq!(list_shares(&cluster, requester, key_id), expected);
}

/// R5
#[test]
fn shifted_sum_with_matching_commitments_is_refused() {
    let (mut cluster, old_key, key_id, [requester, helpers @ .., down]) = start_with_key(5);
    let byzantine_node = helpers[select_record_sender(&key_id)];
    let get_share = |cluster: &Cluster| {
        Scalar::from_bytes_mod_order(list_shares(cluster, requester, key_id)[0])
    };
    let old_share = get_share(&cluster);
    refresh_and_settle(&mut cluster, key_id);
    let shift = old_share - get_share(&cluster);
    // The old polynomial has the same public key, so only the digest tells the records apart.
    edit_contributions(&mut cluster, vec![byzantine_node], move |contribution| {
        add_scalar(contribution, shift);
        contribution.certified.iter_mut().for_each(|certified| {
            Arc::make_mut(&mut certified.record).commitments = old_key.record.commitments
        });
    });
    cluster.crash_node(down);
    cluster.replace_node(requester);
    cluster.run_for(3 * SECOND);
    assert!(list_shares(&cluster, requester, key_id).is_empty());
}

/// R5
#[test]
fn certificate_from_one_helper_is_verified_unless_all_three_have_it() {
    let (mut cluster, _, key_id, [requester, helpers @ .., down]) = start_with_key(5);
    let byzantine_node = helpers[select_record_sender(&key_id)];
    edit_contributions(&mut cluster, vec![byzantine_node], |contribution| {
        if let Some(certified) = &mut contribution.certified {
            Arc::make_mut(&mut certified.certificate).endorsements[4].signature.0[0] ^= 1;
            contribution.certificate_hash = certified.certificate.compute_hash();
        }
    });
    cluster.crash_node(down);
    cluster.replace_node(requester);
    cluster.wait_until("the key is recovered", |cluster| {
        !list_shares(cluster, requester, key_id).is_empty()
    });
    let stored =
        cluster.get_stored_entry(requester, key_id).unwrap().versions[0].to_certified().unwrap();
    stored.verify(cluster.get_cluster_state()).unwrap();
}

/// L3, P8
#[test]
fn record_with_other_holders_or_another_public_key_is_invalid() {
    let (mut cluster, key, key_id, holders) = start_with_key(8);
    let other = cluster.create_key(keymend_crypto::Scheme::Ed25519).record;
    let mut record = (*key.record).clone();
    record.holders[0] = find_outsider(&cluster, &holders);
    assert_eq!(
        record.validate(cluster.get_cluster_state()),
        Err(RecordError::WrongPlacement(key_id))
    );
    record.holders = holders;
    record.commitments = other.commitments;
    assert_eq!(
        record.validate(cluster.get_cluster_state()),
        Err(RecordError::KeyIdMismatch(key_id))
    );
    record.descriptor.public_key = other.descriptor.public_key;
    assert_eq!(
        record.validate(cluster.get_cluster_state()),
        Err(RecordError::KeyIdMismatch(key_id))
    );
}

/// L3
#[test]
fn record_in_a_layout_older_than_its_creation_layout_is_invalid() {
    let (cluster, key, key_id, _) = start_with_key(5);
    let state = cluster.get_cluster_state();
    let mut record = (*key.record).clone();
    record.descriptor.creation_layout.number += 1;
    record.key_id = record.descriptor.compute_key_id(state.get_cluster_id(), key_id.get_seed());
    assert_eq!(record.validate(state), Err(RecordError::WrongPlacement(record.key_id)));
}

/// R5: the record digest covers the key ID but not the descriptor, which only the key ID proves.
#[test]
fn descriptor_that_one_helper_has_altered_is_not_stored() {
    let (mut cluster, key, key_id, [requester, helpers @ .., down]) = start_with_key(5);
    let byzantine_node = helpers[select_record_sender(&key_id)];
    edit_contributions(&mut cluster, vec![byzantine_node], |contribution| {
        if let Some(certified) = &mut contribution.certified {
            Arc::make_mut(&mut certified.record).descriptor.chain_code[0] ^= 1;
        }
    });
    cluster.crash_node(down);
    cluster.replace_node(requester);
    cluster.wait_until("the share is stored", |cluster| {
        !list_shares(cluster, requester, key_id).is_empty()
    });
    assert_eq!(cluster.get_stored_entry(requester, key_id).unwrap().versions[0].record, key.record);
    assert!(!cluster.list_alarms(requester).is_empty());
}

/// R1: with one mask for two requests, their difference would reveal a difference of shares.
#[test]
fn mask_differs_by_key_version_and_requester_incarnation() {
    let (mut cluster, key, key_id, [requester, helper, ..]) = start_with_key(5);
    let extract_mask = |cluster: &mut Cluster, key: &CertifiedRecord| {
        let target = create_target(key, [2, 3, 4]);
        let value = request_contribution(cluster, requester, helper, target).unwrap();
        let share = list_shares(cluster, helper, target.key_id)[0];
        // The Lagrange coefficient of index 2 in {2, 3, 4}, evaluated at index 1, is 3.
        let [value, share] = [value, share].map(Scalar::from_bytes_mod_order);
        (value - Scalar::from(3u8) * share).to_bytes()
    };
    let mut masks = BTreeSet::from([[0; 32], extract_mask(&mut cluster, &key)]);
    let other_key = cluster.create_key(keymend_crypto::Scheme::Ed25519);
    assert!(masks.insert(extract_mask(&mut cluster, &other_key)), "another key");
    let key = refresh_and_settle(&mut cluster, key_id);
    assert!(masks.insert(extract_mask(&mut cluster, &key)), "another version");
    cluster.replace_node(requester);
    cluster.wait_until_ready();
    assert!(masks.insert(extract_mask(&mut cluster, &key)), "another incarnation");
}
