//! V1, P6, S6 and T4 against peers and clients that send well-formed but hostile messages.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use keymend_crypto::identity::SigningKey;
use keymend_crypto::{Quorum, Scheme};
use keymend_protocol::api::{
    ErrorCode, Item, KeyState, Operation, Payload, Request, RequestError, sign_batch,
};
use keymend_protocol::cluster::{Approval, MoveRate, Record};
use keymend_protocol::deal::{DealMessage, Plan, Purpose};
use keymend_protocol::key::{CertifiedRecord, Stage, VersionId};
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::reconcile::{InventoryPage, ReconcileMessage};
use keymend_protocol::repair::{RepairMessage, RepairTarget};
use keymend_protocol::route::{Answer, RouteMessage};
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{
    Action, AuditEvent, EntropySource, KeyId, Limits, LinkId, LinkInfo, Node, NodeConfig, NodeId,
    RecordDigest, Time,
};
use keymend_sim::{Cluster, Verdict, create_sign_arguments, edit_contributions};

use crate::support::*;

fn get_page(message: &mut Message) -> Option<&mut InventoryPage> {
    match message {
        Message::Reconcile(ReconcileMessage::Page(page)) => Some(page),
        _ => None,
    }
}

/// Makes the pull continue at the next key ID, so that it never ends. Returns the page's number.
fn prolong_pull(page: &mut InventoryPage) -> u32 {
    let number = u32::from_be_bytes(*page.start.0.last_chunk().unwrap());
    let mut next = page.start;
    *next.0.last_chunk_mut().unwrap() = (number + 1).to_be_bytes();
    page.next = Some(next);
    number
}

fn drop_view(message: &Message) -> Verdict {
    match message {
        Message::Reconcile(ReconcileMessage::View(_)) => Verdict::Drop,
        _ => Verdict::Deliver,
    }
}

fn create_settle_message(key: &CertifiedRecord, step: Step) -> SettleMessage {
    SettleMessage { key_id: key.record.key_id, version: key.record.compute_version_id(), step }
}

/// V1, R5: a key may never have been in a later layout, so 3 helpers there prove nothing.
#[test]
fn equal_certificates_outside_the_creation_layout_are_verified() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[holders[0]]);
    cluster.wait_until("the key has moved", |cluster| {
        list_versions(cluster, added, key_id) == [(2, Stage::Settled)]
    });
    cluster.run_for(5 * SECOND);
    cluster.retire_old_layouts();
    let mut forged = cluster.get_key(added, key_id).unwrap();
    Arc::make_mut(&mut forged.certificate).endorsements[0].signature.0[0] ^= 1;
    let edits = record_messages(&mut cluster, move |_, _, message| {
        let mut edit = None;
        edit_contributions(message, |_, contribution| {
            let Some(contribution) = contribution else { return };
            contribution.certificate_hash = forged.certificate.compute_hash();
            edit = contribution.certified.as_mut().map(|certified| *certified = forged.clone());
        });
        edit
    });
    cluster.replace_node(added);
    cluster.wait_until("the share is repaired", |cluster| {
        cluster.get_stored_entry(added, key_id).is_some()
    });
    assert!(!edits.borrow().is_empty());
    let stored =
        cluster.get_stored_entry(added, key_id).unwrap().versions[0].to_certified().unwrap();
    assert_eq!(stored.verify(cluster.get_cluster_state()), Ok(()));
}

/// P6
#[test]
fn endless_inventory_of_one_holder_does_not_block_repair() {
    let (mut cluster, _, key_id, [requester, corrupt, slow, ..]) = start_with_key(5);
    cluster.set_frame_hook(move |sender, _, frame| match get_page(&mut frame.message) {
        Some(_) if sender == slow => Verdict::Drop,
        Some(page) if sender == corrupt => {
            page.keys.clear();
            prolong_pull(page);
            Verdict::Deliver
        }
        _ => Verdict::Deliver,
    });
    cluster.replace_node(requester);
    cluster.run_for(10 * SECOND);
    assert_eq!(list_versions(&cluster, requester, key_id), [(1, Stage::Settled)]);
}

/// P6: the timeouts of repair and forwarding include the round trip.
#[test]
fn peer_cannot_inflate_its_round_trip_without_limit() {
    let mut cluster = Cluster::with_node_count(5);
    record_messages(&mut cluster, |_, _, message| {
        let Message::Link(LinkMessage::Heartbeat(heartbeat)) = message else { return None };
        heartbeat.echo_us.replace(0)
    });
    cluster.run_for(90 * SECOND);
    let peers = cluster.get_node(NodeId(1)).get_status().peers;
    assert_eq!(peers.iter().filter_map(|peer| peer.round_trip_us).max(), Some(2_500_000));
}

/// Returns a key ID that has the holders of `key_id`, and precedes it.
fn invent_key_id(key_id: KeyId, number: u32) -> KeyId {
    let mut fingerprint = [0; 24];
    *fingerprint.last_chunk_mut().unwrap() = number.to_be_bytes();
    KeyId::new(key_id.get_seed(), fingerprint)
}

/// Lets 2 holders list the same invented keys, and returns how many the requester waits for.
fn count_invented_keys(version_count: usize, page_count: u32) -> usize {
    let (mut cluster, key, key_id, [requester, first, second, ..]) = start_with_key(5);
    let versions = vec![(key.record.compute_version_id(), Stage::Settled); version_count];
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if recipient != requester || ![first, second].contains(&sender) {
            return Verdict::Deliver;
        }
        if let Some(page) = get_page(&mut frame.message) {
            let number = prolong_pull(page).min(page_count - 1);
            let invent_key =
                |offset: u32| (invent_key_id(key_id, 384 * number + offset), versions.clone());
            page.keys = (0..384).map(invent_key).collect();
            page.next = page.next.filter(|_| number + 1 < page_count);
        }
        drop_view(&frame.message)
    });
    cluster.replace_node(requester);
    cluster.run_for(3 * SECOND);
    let recovery = get_recovery(&cluster, requester);
    recovery.pending + recovery.blocked
}

/// S6
#[test]
fn keys_that_two_holders_invent_are_bounded_in_count_and_size() {
    let key_count = count_invented_keys(1, 600);
    assert!((100_000..201_000).contains(&key_count), "{key_count}");
    assert!(count_invented_keys(64, 1) >= 384);
    assert!(count_invented_keys(65, 1) <= 1);
}

/// R8: the peers list further keys in every page, and answer no query.
#[test]
fn keys_and_versions_that_two_peers_invent_do_not_keep_a_recovery_incomplete() {
    for keys_per_page in [0, 1, 383] {
        let (mut cluster, key, key_id, [node, first, second, ..]) = start_with_key(5);
        let version =
            VersionId { number: 2, digest: RecordDigest([7; 32]), layout: key.record.layout };
        for peer in [first, second] {
            cluster.set_link_delay(peer, node, SECOND / 10);
        }
        cluster.set_frame_hook(move |sender, recipient, frame| {
            if recipient != node || ![first, second].contains(&sender) {
                return Verdict::Deliver;
            }
            if let Some(page) = get_page(&mut frame.message) {
                let start = prolong_pull(page) * keys_per_page;
                let key_ids =
                    (start..start + keys_per_page).map(|number| invent_key_id(key_id, number));
                page.keys = key_ids
                    .chain([key_id])
                    .map(|key_id| (key_id, vec![(version, Stage::Settled)]))
                    .collect();
            }
            drop_view(&frame.message)
        });
        cluster.restart_node(node);
        cluster.run_for(10 * SECOND);
        for _ in 0..20 {
            cluster.run_for(SECOND / 10);
            let recovery = get_recovery(&cluster, node);
            assert!(recovery.blocked > 0, "{keys_per_page} keys per page: {recovery:?}");
            assert!(recovery.is_complete, "{keys_per_page} keys per page: {recovery:?}");
        }
    }
}

/// P6
#[test]
fn repeated_listing_of_an_invented_version_does_not_keep_a_key_pending() {
    let (mut cluster, key, key_id, [node, corrupt, ..]) = start_with_key(5);
    let version = VersionId { number: 2, digest: RecordDigest([7; 32]), layout: key.record.layout };
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if (sender, recipient) != (corrupt, node) {
            return Verdict::Deliver;
        }
        if let Some(page) = get_page(&mut frame.message) {
            prolong_pull(page);
            page.keys = vec![(key_id, vec![(version, Stage::Settled)])];
        }
        drop_view(&frame.message)
    });
    cluster.replace_node(node);
    assert!(cluster.run_until(5 * SECOND, |cluster| get_recovery(cluster, node).repaired == 1));
    // Each of the peer's first 8 false listings can reopen the key for about 3 s.
    cluster.run_for(30 * SECOND);
    assert!(!cluster.run_until(5 * SECOND, |cluster| {
        !get_recovery(cluster, node).is_complete
            || get_key_state(cluster, node, key_id) != KeyState::Recovered
    }));
}

/// R8: one holder that lacks a key may be blank, so it refutes nothing.
#[test]
fn listing_that_only_one_holder_contradicts_keeps_a_recovery_incomplete() {
    let (mut cluster, key, key_id, [node, lister, honest, ..]) = start_with_key(5);
    let versions = vec![(key.record.compute_version_id(), Stage::Settled)];
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if let Some(page) =
            get_page(&mut frame.message).filter(|_| sender == lister && recipient == node)
        {
            page.keys = vec![(invent_key_id(key_id, 0), versions.clone())];
        }
        if sender == honest { Verdict::Deliver } else { drop_view(&frame.message) }
    });
    cluster.restart_node(node);
    cluster.run_for(10 * SECOND);
    let recovery = get_recovery(&cluster, node);
    assert_eq!((recovery.blocked, recovery.is_complete), (1, false));
}

/// R9, S6: the invented keys precede the real one in the queue, and each query lasts 800 ms.
#[test]
fn keys_that_two_peers_suggest_delay_no_other_task() {
    let (mut cluster, _, key_id, [node, first, second, honest, _]) = start_with_key(5);
    let query_count = Rc::new(Cell::new(0));
    let counter = query_count.clone();
    cluster.set_frame_hook(move |sender, _, frame| {
        if let Message::Reconcile(ReconcileMessage::Query { key_id: queried, .. }) = frame.message {
            counter.set(counter.get() + usize::from(queried == key_id));
        }
        if [first, second].contains(&sender) { drop_view(&frame.message) } else { Verdict::Deliver }
    });
    for (number, sender) in (0..).zip([first, second].repeat(10_000)) {
        let suggestion = ReconcileMessage::Changed(invent_key_id(key_id, number));
        assert!(cluster.inject_message(sender, node, suggestion));
    }
    cluster.run_for(SECOND / 2);
    assert!(cluster.inject_message(honest, node, ReconcileMessage::Changed(key_id)));
    cluster.run_for(SECOND / 10);
    assert_eq!(query_count.get(), 4);
    assert_eq!(get_recovery(&cluster, node).pending, 2 * 2048);
}

/// R9, S6
#[test]
fn flood_of_repair_requests_delays_no_other_requester() {
    let (mut cluster, key, key_id, [flooder, requester, helper, ..]) = start_with_key(5);
    let answers = record_messages(&mut cluster, move |_, recipient, message| match message {
        Message::Repair(RepairMessage::Response { contribution, .. }) if recipient == requester => {
            Some(contribution.is_some())
        }
        _ => None,
    });
    let digest = key.record.compute_version_id().digest;
    let target = RepairTarget { key_id, digest, helpers: Quorum::ALL[9] };
    for (sender, request_count) in [(flooder, 20_000), (requester, 500)] {
        for _ in 0..request_count {
            let request = RepairMessage::Request { target, needs_record: false };
            assert!(cluster.inject_message(sender, helper, request));
        }
        cluster.run_for(SECOND / 200);
        assert!((8000..=8192).contains(&cluster.get_node(helper).get_status().open_session_count));
    }
    cluster.run_for(SECOND / 10);
    assert_eq!(*answers.borrow(), [true; 500]);
}

/// S6
#[test]
fn suggestion_stores_nothing_on_a_node_that_cannot_hold_the_key() {
    let (mut cluster, _, key_id, holders) = start_with_key(6);
    let outsider = find_outsider(&cluster, &holders);
    assert!(cluster.inject_message(holders[0], outsider, ReconcileMessage::Changed(key_id)));
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_stored_entry(outsider, key_id).is_none());
}

/// S6
#[test]
fn jobs_of_one_peer_are_bounded() {
    let (mut cluster, key, _, holders) = start_with_key(6);
    let outsider = find_outsider(&cluster, &holders);
    cluster.set_job_time(holders[0], SECOND / 100);
    let replies = record_messages(&mut cluster, |_, recipient, message| {
        matches!(get_step(message), Some(Step::Endorsed(..))).then_some(recipient)
    });
    for sender in [vec![outsider; 2500], vec![holders[1]]].concat() {
        assert!(cluster.inject_message(
            sender,
            holders[0],
            create_settle_message(&key, Step::Prepare)
        ));
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(replies.borrow().iter().filter(|recipient| **recipient == outsider).count(), 2048);
    assert!(replies.borrow().contains(&holders[1]));
}

/// S6
#[test]
fn frame_longer_than_its_kind_allows_is_malformed() {
    let (_, key, ..) = start_with_key(5);
    for (length, is_valid) in [(1000, true), (20_000, false)] {
        let step = Step::Refused(RequestError::new(ErrorCode::Unavailable, "x".repeat(length)));
        let mut bytes = Vec::new();
        Frame {
            state_tag: 0,
            load: Default::default(),
            message: create_settle_message(&key, step).into(),
        }
        .encode_into(&mut bytes);
        assert_eq!(Frame::decode(&bytes).is_ok(), is_valid, "length {length}");
    }
}

/// S6: the queue of a node that has no capacity retains no request beyond the limits.
#[test]
fn oversized_forwarded_request_is_refused_before_it_queues() {
    let (mut cluster, key, _, [holder, sender, ..]) = start_with_key(5);
    cluster.set_job_time(holder, 10 * SECOND);
    for _ in 0..100 {
        cluster.send_sign_request(holder, &key);
    }
    let answers = record_messages(&mut cluster, |_, _, message| match message {
        Message::Route(RouteMessage::Answer { answer: Answer::Served(result), .. }) => {
            get_error_code(result.clone())
        }
        _ => None,
    });
    let mut arguments = create_sign_arguments(&key, [1; 32]);
    arguments.derivation_path = vec![0; 100_000];
    let request = Box::new(cluster.create_request(Operation::Sign(arguments)));
    assert!(cluster.inject_message(
        sender,
        holder,
        RouteMessage::Forward { route_id: 1, hint: Default::default(), request }
    ));
    cluster.run_for(SECOND / 10);
    assert_eq!(*answers.borrow(), [ErrorCode::InvalidRequest]);
}

/// Returns a copy of node 1 whose link 1 has a key that no change approves.
fn open_unapproved_link(cluster: &Cluster) -> Node {
    let config = NodeConfig {
        start_quorum: Default::default(),
        node_id: NodeId(1),
        max_repair_rate: None,
        limits: Limits::default(),
        ecdsa_mode: Default::default(),
        stall_policy: Default::default(),
    };
    let (identity, state) =
        (cluster.get_incarnation_key(NodeId(1)).clone(), cluster.get_cluster_state().clone());
    let mut node = Node::new(
        config,
        identity,
        state,
        std::iter::empty::<(_, keymend_protocol::key::KeyEntry)>(),
        EntropySource::from_test_seed([1; 32]),
        Time::default(),
    );
    let public_key = SigningKey::from_seed(&[2; 32]).get_public_key();
    node.handle_link_opened(
        LinkId(1),
        LinkInfo { public_key, secret: [3; 32].into(), dialed: None, format: 2 },
    );
    node
}

/// S6
#[test]
fn changes_of_an_unapproved_link_are_verified_in_one_job_at_a_time() {
    let cluster = Cluster::with_node_count(5);
    let mut node = open_unapproved_link(&cluster);
    let [valid, mut invalid] = [7, 8].map(|rate| {
        cluster.approve_records(vec![cluster.get_cluster_state().propose_move_rate(rate)])
    });
    invalid.submission = None;
    let has_change = |node: &Node| node.get_cluster_state().get_move_rate().keys_per_second == 7;
    let take_jobs = |node: &mut Node| -> Vec<_> {
        let find_job = |action| if let Action::Compute(job) = action { Some(job) } else { None };
        std::iter::from_fn(|| node.poll_action()).filter_map(find_job).collect()
    };
    take_jobs(&mut node);
    for (changes, is_accepted) in [(vec![valid.clone(), invalid], false), (vec![valid], true)] {
        for _ in 0..16 {
            let message =
                Message::Link(LinkMessage::Changes { page: None, changes: changes.clone() });
            node.handle_frame(LinkId(1), Frame { state_tag: 0, load: Default::default(), message });
        }
        assert!(!has_change(&node), "the event loop verified the changes");
        for expected_count in [1, 1, 0] {
            let jobs = take_jobs(&mut node);
            assert_eq!(jobs.len(), expected_count);
            jobs.into_iter().for_each(|job| node.handle_completion(job.run()));
        }
        assert_eq!(has_change(&node), is_accepted);
    }
}

/// S6
#[test]
fn unapproved_link_holds_a_bounded_number_of_bytes() {
    let (mut cluster, key, ..) = start_with_key(5);
    let mut arguments = create_sign_arguments(&key, [1; 32]);
    arguments.payload = Payload::Message(vec![0; 15_000].into());
    let purpose = Purpose::Create(cluster.create_request(Operation::Sign(arguments)).into());
    let plan = Arc::new(Plan {
        attempt: [0; 16],
        layout: key.record.layout,
        time_ms: cluster.get_unix_ms(),
        purpose,
    });
    let mut node = open_unapproved_link(&cluster);
    for _ in 0..16 {
        node.handle_frame(
            LinkId(1),
            Frame {
                state_tag: 0,
                load: Default::default(),
                message: DealMessage::Start(plan.clone()).into(),
            },
        );
    }
    assert_eq!(Arc::strong_count(&plan) - 1, 4);
}

/// T4: the refresh of one key is no duplicate of the refresh of another.
#[test]
fn one_request_id_refreshes_each_key_that_it_names() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let other_key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    let template = cluster.create_request(Operation::RefreshKey(key_id));
    for key_id in [key_id, other_key_id] {
        let items = vec![Item {
            request_id: template.item.request_id,
            operation: Operation::RefreshKey(key_id),
        }];
        let cluster_id = cluster.get_cluster_state().get_cluster_id();
        let authorization = sign_batch(
            cluster.get_client_key(),
            cluster_id,
            template.authorization.expires_at_ms,
            &items,
        );
        let request = Request::split_batch(authorization, items).remove(0);
        let key = cluster.execute_key_request(holders[0], request).unwrap();
        assert_eq!(get_generation(&cluster, &key), 2);
        cluster.wait_until_settled(&key);
    }
}

/// S6: the digest of a change does not cover its approvals.
#[test]
fn appended_approvals_are_bounded_and_not_logged() {
    let mut cluster = Cluster::with_node_count(5);
    let mut change =
        cluster.sign_records(vec![Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 1 })]);
    let (valid_count, operator) =
        (change.approvals.len(), SigningKey::from_seed(&[2; 32]).get_public_key());
    for (approval_count, accepted_count) in [(65, 0), (64, 1)] {
        change.approvals.resize(approval_count, Approval { operator, ..change.approvals[0] });
        let outcome =
            cluster.with_node(NodeId(1), |node| node.submit_changes(std::slice::from_ref(&change)));
        assert_eq!(outcome.accepted.len(), accepted_count);
    }
    let logged_count =
        cluster.get_audit_events(NodeId(1)).iter().rev().find_map(|event| match event {
            AuditEvent::ChangeAccepted { operators, .. } => Some(operators.len()),
            _ => None,
        });
    assert_eq!(logged_count, Some(valid_count));
}

/// L2: the client would discard the request ID of a key that exists.
#[test]
fn two_holders_cannot_cause_a_creation_conflict() {
    let mut cluster = Cluster::with_node_count(7);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let key = cluster.execute_key_request(NodeId(1), request.clone()).unwrap();
    let entry_node = find_outsider(&cluster, &key.record.holders);
    for corrupt in key.record.holders.windows(2).map(<[_]>::to_vec) {
        record_messages(&mut cluster, move |sender, _, message| {
            let Message::Route(RouteMessage::Answer { answer, .. }) = message else { return None };
            let error = RequestError::new(ErrorCode::CreationConflict, "invented");
            corrupt.contains(&sender).then(|| *answer = Answer::Served(Err(error)))
        });
        let result = cluster.execute_key_request(entry_node, request.clone());
        assert_eq!(result.unwrap().record, key.record);
    }
}

/// R9: each of the 4 peers suggests keys that it holds with another one, and answers no query.
#[test]
fn keys_that_four_peers_suggest_delay_no_other_task() {
    let (mut cluster, _, key_id, holders @ [node, honest, ..]) = start_with_key(9);
    let mut corrupt = cluster.list_nodes();
    corrupt.retain(|node_id| !holders.contains(node_id));
    let invented_id = loop {
        let id = KeyId::new(cluster.create_key_request(Scheme::Ed25519).derive_seed(), [0; 24]);
        let holders = cluster.get_holders(id);
        let corrupt_count = holders.iter().filter(|holder| corrupt.contains(holder)).count();
        if id < key_id && holders.contains(&node) && corrupt_count == 2 {
            break id;
        }
    };
    for (number, sender) in (0..).zip(corrupt.repeat(500)) {
        let suggestion = ReconcileMessage::Changed(invent_key_id(invented_id, number));
        assert!(cluster.inject_message(sender, node, suggestion));
    }
    let honest_ids = [key_id, invent_key_id(key_id, 0)];
    let query_count = Rc::new(Cell::new(0));
    let counter = query_count.clone();
    cluster.set_frame_hook(move |sender, _, frame| {
        if let Message::Reconcile(ReconcileMessage::Query { key_id, .. }) = &frame.message {
            counter.set(counter.get() + usize::from(honest_ids.contains(key_id)));
        }
        if corrupt.contains(&sender) { drop_view(&frame.message) } else { Verdict::Deliver }
    });
    cluster.run_for(SECOND / 2);
    // An unknown key waits until one query of each other peer has timed out.
    for (key_id, delay) in honest_ids.into_iter().zip([SECOND / 10, SECOND]) {
        assert!(cluster.inject_message(honest, node, ReconcileMessage::Changed(key_id)));
        cluster.run_for(delay);
        assert_eq!(query_count.take(), 4);
    }
}
