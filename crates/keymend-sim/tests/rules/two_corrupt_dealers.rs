//! L2 and V6 against two corrupt holders, one of which is the coordinator.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use keymend_crypto::dealing::{Dealing, deal_random_secret};
use keymend_crypto::{Curve, Scheme, ShareIndex};
use keymend_protocol::api::{ErrorCode, Request, RequestError};
use keymend_protocol::cluster::Holders;
use keymend_protocol::deal::{DealMessage, compute_dealing_hash};
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{DealingId, KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::regressions::swap_cells;
use crate::seed_reuse::{create_plan, list_settled_keys};
use crate::support::*;

/// The holders at the first offsets are corrupt.
const CORRUPT_COUNT: usize = 2;

pub fn create_request(cluster: &mut Cluster) -> (Request, Holders) {
    let request = cluster.create_key_request(Scheme::Ed25519);
    let placement = cluster.get_cluster_state().get_newest_layout().unwrap();
    let holders = placement.select_holders(request.derive_seed());
    (request, holders)
}

/// Returns the honest holders whose bit is set in `mask`.
fn select_honest_holders(holders: &Holders, mask: u8) -> Vec<NodeId> {
    let honest = holders[CORRUPT_COUNT..].iter().enumerate();
    honest.filter(|(bit, _)| mask >> bit & 1 == 1).map(|(_, holder)| *holder).collect()
}

/// A creation in which the test sends the messages of both corrupt holders.
struct ScriptedCreation {
    holders: Holders,
    id: DealingId,
    dealings: [Dealing; CORRUPT_COUNT],
}

impl ScriptedCreation {
    fn start_creation(
        cluster: &mut Cluster,
        request: &Request,
        holders: Holders,
        attempt: u8,
    ) -> Self {
        let plan = create_plan(cluster, request, attempt);
        let id = plan.compute_id(holders[0]);
        for holder in &holders[CORRUPT_COUNT..] {
            assert!(cluster.inject_message(holders[0], *holder, DealMessage::Start(plan.clone())));
        }
        cluster.run_for(SECOND / 10);
        let dealings = [0, 1].map(|offset| {
            deal_random_secret(Curve::Ed25519, &id.0, ShareIndex::ALL[offset], cluster.get_rng())
        });
        Self { holders, id, dealings }
    }

    fn send_hash(&self, cluster: &mut Cluster, offset: usize) {
        let public = &self.dealings[offset].public;
        let hash = compute_dealing_hash(self.id, ShareIndex::ALL[offset], public);
        for holder in &self.holders[CORRUPT_COUNT..] {
            let message = DealMessage::Commitment(self.id, hash);
            assert!(cluster.inject_message(self.holders[offset], *holder, message));
        }
        cluster.run_for(SECOND / 10);
    }

    fn send_sub_shares(&self, cluster: &mut Cluster, recipients: &[NodeId]) {
        for (dealer, dealing) in self.holders.iter().zip(&self.dealings) {
            for (recipient, sub_share) in self.holders.iter().zip(&dealing.sub_shares) {
                if recipients.contains(recipient) {
                    let (public, sub_share) = (Box::new(dealing.public.clone()), sub_share.clone());
                    let message = DealMessage::SubShare { dealing_id: self.id, public, sub_share };
                    assert!(cluster.inject_message(*dealer, *recipient, message));
                }
            }
        }
        cluster.run_for(SECOND / 10);
    }
}

/// Makes `recipients` drop their prepared creation: a corrupt holder denies having prepared it.
pub fn drop_prepared_creation(cluster: &mut Cluster, corrupt: NodeId, recipients: &[NodeId]) {
    for recipient in recipients {
        let (&key_id, entry) = cluster.get_disk(*recipient).entries.iter().next().unwrap();
        let version = entry.versions[0].id;
        let check =
            DealMessage::CheckSeed(DealingId([0; 32]), version.layout, key_id.get_seed(), None);
        let step = Step::Refused(RequestError::new(ErrorCode::VersionConflict, "denied"));
        assert!(cluster.inject_message(corrupt, *recipient, check));
        assert!(cluster.inject_message(
            corrupt,
            *recipient,
            SettleMessage { key_id, version, step }
        ));
        cluster.run_for(SECOND / 10);
        assert!(cluster.get_disk(*recipient).entries.is_empty());
    }
}

/// V6: the coordinator sends its hash, and its accomplice tries to select its dealing last.
#[test]
fn second_corrupt_dealer_cannot_select_its_dealing_last() {
    for is_replaced in [false, true] {
        let mut cluster = Cluster::with_node_count(5);
        let (request, holders) = create_request(&mut cluster);
        let sub_shares = record_messages(&mut cluster, |_, _, message| {
            matches!(message, Message::Deal(DealMessage::SubShare { .. })).then_some(())
        });
        let mut creation = ScriptedCreation::start_creation(&mut cluster, &request, holders, 1);
        creation.send_hash(&mut cluster, 0);
        assert!(sub_shares.borrow().is_empty());
        creation.send_hash(&mut cluster, 1);
        assert!(!sub_shares.borrow().is_empty());
        if is_replaced {
            let (context, index) = (&creation.id.0, ShareIndex::ALL[1]);
            creation.dealings[1] =
                deal_random_secret(Curve::Ed25519, context, index, cluster.get_rng());
            creation.send_hash(&mut cluster, 1);
        }
        let prepared = record_messages(&mut cluster, |_, _, message| {
            matches!(message, Message::Deal(DealMessage::Prepared { .. })).then_some(())
        });
        creation.send_sub_shares(&mut cluster, &holders[CORRUPT_COUNT..]);
        assert_eq!(prepared.borrow().len(), if is_replaced { 0 } else { 3 });
    }
}

/// L2: for every order per holder, with a drop between the two creations.
#[test]
fn honest_holder_endorses_one_of_two_concurrent_creations() {
    for mask in 0..8 {
        let mut cluster = Cluster::with_node_count(5);
        let (request, holders) = create_request(&mut cluster);
        let endorsers = Rc::new(RefCell::new(Vec::new()));
        let sink = endorsers.clone();
        cluster.set_frame_hook(move |sender, _, frame| match frame.message {
            Message::Deal(DealMessage::Prepared { .. }) => {
                sink.borrow_mut().push(sender);
                Verdict::Drop
            }
            Message::Settle(SettleMessage { step: Step::Prepare, .. }) => Verdict::Drop,
            _ => Verdict::Deliver,
        });
        let [first, second] = [1, 2].map(|attempt| {
            let creation =
                ScriptedCreation::start_creation(&mut cluster, &request, holders, attempt);
            (0..CORRUPT_COUNT).for_each(|offset| creation.send_hash(&mut cluster, offset));
            creation
        });
        let subsets = [mask, !mask].map(|mask| select_honest_holders(&holders, mask));
        first.send_sub_shares(&mut cluster, &subsets[0]);
        second.send_sub_shares(&mut cluster, &subsets[1]);
        drop_prepared_creation(&mut cluster, holders[0], &holders[CORRUPT_COUNT..]);
        first.send_sub_shares(&mut cluster, &subsets[1]);
        second.send_sub_shares(&mut cluster, &subsets[0]);
        assert_eq!(endorsers.borrow().len(), 3, "mask {mask}");
    }
}

/// Runs a creation whose certificate only the corrupt holders learn, and which `dropping_holders`
/// then drop. Until the frame hook is cleared, the corrupt holders deny the seed, and the other
/// holders that have the creation receive no `CheckSeed`.
fn withhold_certificate(
    cluster: &mut Cluster,
    request: &Request,
    holders: Holders,
    dropping_holders: Vec<NodeId>,
) -> KeyId {
    let voters = [&holders[..CORRUPT_COUNT], &dropping_holders].concat();
    cluster.set_frame_hook(move |sender, recipient, frame| {
        let is_dropped = match &mut frame.message {
            Message::Settle(SettleMessage { step: Step::Store(_) | Step::Prepare, .. }) => {
                let is_corrupt = |node_id| holders[..CORRUPT_COUNT].contains(node_id);
                holders.contains(&recipient) && !(is_corrupt(&sender) && is_corrupt(&recipient))
            }
            Message::Reconcile(_) => holders.contains(&recipient) || holders.contains(&sender),
            Message::Deal(DealMessage::CheckSeed(..)) => !voters.contains(&recipient),
            Message::Deal(DealMessage::SeedChecked(_, result)) => {
                if holders[..CORRUPT_COUNT].contains(&sender) {
                    *result = Ok(());
                }
                false
            }
            _ => false,
        };
        if is_dropped { Verdict::Drop } else { Verdict::Deliver }
    });
    cluster.send_request(holders[0], request.clone());
    cluster.run_for(SECOND / 5);
    let key_id = *cluster.get_disk(holders[0]).entries.keys().next().unwrap();
    assert_eq!(list_versions(cluster, holders[1], key_id), [(1, Stage::Committed)]);
    drop_prepared_creation(cluster, holders[0], &dropping_holders);
    key_id
}

/// L2: the corrupt holders keep a certified creation, help with its retry and then present it.
#[test]
fn withheld_certificate_yields_no_second_key_in_one_layout() {
    for mask in 0..8 {
        let mut cluster = Cluster::with_node_count(5);
        let (request, holders) = create_request(&mut cluster);
        let dropping_holders = select_honest_holders(&holders, mask);
        withhold_certificate(&mut cluster, &request, holders, dropping_holders);
        let mut withheld_entries = BTreeMap::new();
        for corrupt in &holders[..CORRUPT_COUNT] {
            let mut disk = cluster.snapshot_disk(*corrupt);
            withheld_entries.insert(*corrupt, std::mem::take(&mut disk.entries));
            cluster.restore_disk(*corrupt, &disk);
        }
        cluster.clear_frame_hook();
        cluster.wait_until_ready();
        let mut results = (0..8).map(|_| cluster.execute_key_request(holders[0], request.clone()));
        let key = results.find_map(Result::ok).unwrap();
        for (corrupt, entries) in withheld_entries {
            let mut disk = cluster.snapshot_disk(corrupt);
            disk.entries.extend(entries);
            cluster.restore_disk(corrupt, &disk);
        }
        cluster.run_for(30 * SECOND);
        assert_eq!(list_settled_keys(&cluster), BTreeSet::from([key.record.key_id]), "mask {mask}");
    }
}

/// L2: one honest holder has dropped the creation, and only it and the corrupt ones answer a retry in
/// a newer layout. The withheld creation still has 3 shares, so it can move there.
#[test]
fn withheld_certificate_yields_no_second_key_in_a_newer_layout() {
    for seed in 0..6 {
        let options =
            ClusterOptions { seed, node_count: 12, cell_count: 2, ..ClusterOptions::default() };
        let mut cluster = Cluster::start(options);
        let (request, old_holders) = create_request(&mut cluster);
        let withheld_key_id =
            withhold_certificate(&mut cluster, &request, old_holders, vec![old_holders[2]]);
        swap_cells(&mut cluster);
        cluster.run_for(SECOND);
        let new_holders = cluster.get_holders(withheld_key_id);
        let result = cluster.execute_key_request(new_holders[0], request.clone());
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable), "seed {seed}");
        cluster.clear_frame_hook();
        // Without its certificate, a holder would drop its share at the next denial.
        let held = &cluster.get_stored_entry(old_holders[0], withheld_key_id).unwrap().versions[0];
        let step = Step::Store(held.certificate.clone().unwrap());
        let message = SettleMessage { key_id: withheld_key_id, version: held.id, step };
        assert!(cluster.inject_message(old_holders[0], old_holders[3], message));
        cluster.run_for(30 * SECOND);
        for holder in new_holders {
            let retried = cluster.execute_key_request(holder, request.clone()).unwrap();
            assert_eq!(retried.record.key_id, withheld_key_id, "seed {seed}");
        }
        assert_eq!(list_settled_keys(&cluster), BTreeSet::from([withheld_key_id]), "seed {seed}");
    }
}
