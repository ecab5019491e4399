//! What one approved but corrupt node can read and store on the others.

use keymend_protocol::cluster::MAX_FREEZES_PER_OPERATOR;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;

use crate::omission_spread::sign_freezes;
use crate::support::*;

#[test]
fn query_returns_the_record_of_a_key_only_to_its_holders() {
    let (mut cluster, _, key_id, holders) = start_with_key(7);
    let outsider = find_outsider(&cluster, &holders);
    let recipients = record_messages(&mut cluster, |_, recipient, message| {
        let Message::Reconcile(ReconcileMessage::View(view)) = message else { return None };
        (!view.records.is_empty()).then_some(recipient)
    });
    for sender in [outsider, holders[1]] {
        let query = ReconcileMessage::Query { key_id, round: 1, known: Default::default() };
        assert!(cluster.inject_message(sender, holders[0], query));
    }
    cluster.run_for(SECOND);
    assert_eq!(*recipients.borrow(), [holders[1]]);
}

/// T9: each of two nodes receives other freezes, so the states differ afterwards.
#[test]
fn freezes_of_a_stolen_operator_key_are_bounded_and_stop_no_repair() {
    let (mut cluster, key, _, [corrupt, honest @ ..]) = start_with_key(5);
    let limit = 5 * MAX_FREEZES_PER_OPERATOR;
    let freezes = sign_freezes(&cluster, 0, 2 * limit as u64);
    for (changes, recipient) in freezes.chunks(64).zip(honest[..2].iter().cycle()) {
        let message = LinkMessage::Changes { page: None, changes: changes.to_vec() };
        assert!(cluster.inject_message(corrupt, *recipient, Message::Link(message)));
    }
    cluster.run_for(5 * SECOND);
    for node_id in honest {
        assert_eq!(cluster.get_node(node_id).get_cluster_state().list_freezes().count(), limit);
    }
    cluster.crash_node(corrupt);
    cluster.replace_node(honest[3]);
    cluster.restart_node(honest[0]);
    cluster.restart_node(honest[1]);
    cluster.run_for(10 * SECOND);
    cluster.crash_node(honest[2]);
    cluster.sign_with_key(honest[3], &key).unwrap();
}

#[test]
fn unfinished_transfer_keeps_a_bounded_number_of_freezes() {
    let (mut cluster, _, _, [node_id, ..]) = start_with_key(5);
    let freezes = [sign_freezes(&cluster, 0, 6000), sign_freezes(&cluster, 1, 1)].concat();
    let staged = cluster.with_node(node_id, |node| {
        let stage_page = |upload_id, page| Some(stage_changes(node, upload_id, page).0);
        let upload_id = freezes.chunks(200).fold(None, stage_page);
        node.list_staged_changes(upload_id.unwrap()).unwrap()
    });
    assert_eq!(staged.len(), (5 + 16) * MAX_FREEZES_PER_OPERATOR + 1);
}
