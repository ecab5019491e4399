//! L2: a corrupt coordinator cannot obtain two keys from one creation request.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use keymend_crypto::dealing::{Dealing, PublicDealing, combine_creation, deal_random_secret};
use keymend_crypto::{Curve, Scheme, SecretScalar, ShareIndex};
use keymend_protocol::api::Request;
use keymend_protocol::deal::{DealMessage, Plan, Purpose, compute_dealing_hash};
use keymend_protocol::key::{Certificate, Claim, Endorsement, HeldVersion, KeyEntry, KeyRecord};
use keymend_protocol::message::Message;
use keymend_protocol::settle::Step;
use keymend_protocol::{DealingId, KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::regressions::swap_cells;
use crate::support::*;

const CORRUPT: NodeId = NodeId(5);
const HONEST: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];

/// What the honest holders have sent to the corrupt one in one dealing.
#[derive(Default)]
struct Transcript {
    sub_shares: BTreeMap<NodeId, (PublicDealing, SecretScalar)>,
    votes: BTreeMap<NodeId, Endorsement>,
    record: Option<Arc<KeyRecord>>,
}

impl Transcript {
    /// Returns the corrupt holder's committed version, if all honest holders have prepared it.
    fn assemble_version(
        mut self,
        cluster: &Cluster,
        (dealing_id, dealing): &(DealingId, Dealing),
    ) -> Option<HeldVersion> {
        let record = self.record.filter(|_| self.votes.len() == HONEST.len())?;
        let (id, index) = (record.compute_version_id(), record.find_index(CORRUPT)?);
        let own_sub_share = dealing.sub_shares[index.to_offset()].clone();
        self.sub_shares.insert(CORRUPT, (dealing.public.clone(), own_sub_share));
        let dealings = record.holders.map(|holder| self.sub_shares[&holder].clone());
        let (_, share) = combine_creation(Curve::Ed25519, &dealing_id.0, index, &dealings).unwrap();
        let message = Claim::Prepare.get_signed_message(&id.digest);
        let own_vote = Endorsement {
            incarnation: cluster.get_cluster_state().get_current_incarnation(CORRUPT)?.1,
            signature: cluster.get_incarnation_key(CORRUPT).sign_message(&message),
        };
        self.votes.insert(CORRUPT, own_vote);
        let endorsements = record.holders.map(|holder| self.votes[&holder]);
        let certificate = Some(Certificate { claim: Claim::Prepare, endorsements }.into());
        Some(HeldVersion { id, record, certificate, share: share.into() })
    }
}

pub fn create_plan(cluster: &Cluster, request: &Request, attempt: u8) -> Arc<Plan> {
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_id();
    let purpose = Purpose::Create(request.clone().into());
    Arc::new(Plan { attempt: [attempt; 16], layout, time_ms: cluster.get_unix_ms(), purpose })
}

fn send_messages(
    cluster: &mut Cluster,
    recipients: &[NodeId],
    create_message: impl Fn(NodeId) -> DealMessage,
) {
    for recipient in recipients {
        assert!(cluster.inject_message(CORRUPT, *recipient, create_message(*recipient)));
    }
    cluster.run_for(SECOND / 10);
}

/// Returns the keys that have settled on any node.
pub fn list_settled_keys(cluster: &Cluster) -> BTreeSet<KeyId> {
    let entries = cluster.list_nodes().into_iter().flat_map(|id| &cluster.get_disk(id).entries);
    entries.filter(|(_, entry)| entry.get_settled().is_some()).map(|(key_id, _)| *key_id).collect()
}

/// Two holders prepare creation A, drop it and prepare B, and the other two do the reverse. Each
/// creation then has a certificate and, with the corrupt holder, the 3 helpers of a repair.
#[test]
fn holders_that_prepare_two_creations_in_opposite_orders_settle_one_key() {
    let mut cluster = Cluster::with_node_count(5);
    let transcripts = Rc::new(RefCell::new(BTreeMap::<DealingId, Transcript>::new()));
    let sink = transcripts.clone();
    cluster.set_frame_hook(move |sender, recipient, frame| {
        let mut transcripts = sink.borrow_mut();
        match &frame.message {
            Message::Deal(DealMessage::SubShare { dealing_id, public, sub_share })
                if recipient == CORRUPT =>
            {
                let sub_shares = &mut transcripts.entry(*dealing_id).or_default().sub_shares;
                sub_shares.insert(sender, (PublicDealing::clone(public), sub_share.clone()));
            }
            Message::Deal(DealMessage::Prepared { dealing_id, record, endorsement }) => {
                let transcript = transcripts.entry(*dealing_id).or_default();
                transcript.votes.insert(sender, *endorsement);
                transcript.record = Some(record.clone());
            }
            // Only the corrupt holder's refusal, which makes the others drop their shares, arrives.
            message if sender != CORRUPT && matches!(get_step(message), Some(Step::Refused(_))) => {
            }
            _ => return Verdict::Deliver,
        }
        Verdict::Drop
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    let placement = cluster.get_cluster_state().get_newest_layout().unwrap();
    let holders = placement.select_holders(request.derive_seed());
    let get_index =
        |node_id| ShareIndex::ALL[holders.iter().position(|id| *id == node_id).unwrap()];
    let creations = [1, 2].map(|attempt| {
        let plan = create_plan(&cluster, &request, attempt);
        let (id, index) = (plan.compute_id(CORRUPT), get_index(CORRUPT));
        let dealing = deal_random_secret(Curve::Ed25519, &id.0, index, cluster.get_rng());
        let hash = compute_dealing_hash(id, index, &dealing.public);
        send_messages(&mut cluster, &HONEST, |_| DealMessage::Start(plan.clone()));
        send_messages(&mut cluster, &HONEST, |_| DealMessage::Commitment(id, hash));
        (id, dealing)
    });
    let send_sub_shares = |cluster: &mut Cluster, halves: [&[NodeId]; 2]| {
        for ((dealing_id, dealing), recipients) in creations.iter().zip(halves) {
            send_messages(cluster, recipients, |recipient| DealMessage::SubShare {
                dealing_id: *dealing_id,
                public: Box::new(dealing.public.clone()),
                sub_share: dealing.sub_shares[get_index(recipient).to_offset()].clone(),
            });
        }
    };
    let count_entries = |cluster: &Cluster| HONEST.map(|id| cluster.get_disk(id).entries.len());
    send_sub_shares(&mut cluster, [&HONEST[..2], &HONEST[2..]]);
    assert_eq!(count_entries(&cluster), [1; 4]);
    let third_plan = create_plan(&cluster, &request, 3);
    send_messages(&mut cluster, &HONEST, |_| DealMessage::Start(third_plan.clone()));
    assert_eq!(count_entries(&cluster), [0; 4]);
    send_sub_shares(&mut cluster, [&HONEST[2..], &HONEST[..2]]);

    // The corrupt holder continues as a correct node that has committed every certified creation.
    let mut disk = cluster.snapshot_disk(CORRUPT);
    for creation in &creations {
        let transcript = transcripts.borrow_mut().remove(&creation.0).unwrap();
        if let Some(version) = transcript.assemble_version(&cluster, creation) {
            let key_id = version.record.key_id;
            let entry = KeyEntry { versions: vec![version], ..KeyEntry::default() };
            disk.entries.insert(key_id, entry.into());
        }
    }
    cluster.restore_disk(CORRUPT, &disk);
    cluster.clear_frame_hook();
    cluster.run_for(30 * SECOND);
    let key = cluster.execute_key_request(HONEST[0], request).unwrap();
    assert_eq!(list_settled_keys(&cluster), BTreeSet::from([key.record.key_id]));
}

#[test]
fn repeated_plan_for_a_confirmed_key_creates_no_second_key() {
    let mut cluster = Cluster::with_node_count(6);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let key = cluster.execute_key_request(NodeId(1), request.clone()).unwrap();
    let coordinator = find_outsider(&cluster, &key.record.holders);
    let plan = create_plan(&cluster, &request, 1);
    for holder in key.record.holders {
        assert!(cluster.inject_message(coordinator, holder, DealMessage::Start(plan.clone())));
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(list_settled_keys(&cluster), BTreeSet::from([key.record.key_id]));
}

/// The key awaits its move to another cell, whose holders know nothing of its seed. Two of its
/// holders deny the key, and the answers of the other three are lost.
#[test]
fn coordinator_that_skips_the_older_layout_creates_no_second_key() {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let key = cluster.execute_key_request(NodeId(1), request.clone()).unwrap();
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    swap_cells(&mut cluster);
    cluster.run_for(SECOND);
    let old_holders = key.record.holders;
    cluster.set_frame_hook(move |sender, _, frame| {
        if let Message::Deal(DealMessage::SeedChecked(_, result)) = &mut frame.message {
            if !old_holders[..2].contains(&sender) {
                return Verdict::Drop;
            }
            *result = Ok(());
        }
        Verdict::Deliver
    });
    let plan = create_plan(&cluster, &request, 1);
    let new_holders = cluster.get_holders(key.record.key_id);
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout();
    let mut cells =
        layout.cells.iter().map(|cell| cell.members.iter().map(|member| member.node_id));
    let mut cell = cells.find(|cell| cell.clone().any(|id| id == new_holders[0])).unwrap();
    let coordinator = cell.find(|node_id| !new_holders.contains(node_id)).unwrap();
    for holder in new_holders {
        assert!(cluster.inject_message(coordinator, holder, DealMessage::Start(plan.clone())));
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(list_settled_keys(&cluster), BTreeSet::from([key.record.key_id]));
}
