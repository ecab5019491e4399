//! P7: schedules that lose a key when V1 or R6 is weakened. `mutations/` has the weakened rules.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use keymend_protocol::api::{KeyState, Operation};
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, Disk, Verdict};

use crate::support::*;

/// Loses disks as far as the nodes' reports allow, and checks every further loss after each event.
struct Adversary {
    cluster: Cluster,
    key_id: KeyId,
    holders: [NodeId; 5],
    /// By share index.
    backups: [Disk; 5],
    unrecovered: BTreeSet<NodeId>,
}

impl Adversary {
    fn start() -> (Self, [NodeId; 5]) {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        cluster.run_for(SECOND);
        let backups = holders.map(|holder| cluster.snapshot_disk(holder));
        (Self { cluster, key_id, holders, backups, unrecovered: BTreeSet::new() }, holders)
    }

    /// Starts a refresh at the first holder, and holds its certificates of `stage` for `recipients`.
    fn stall_refresh(&mut self, stage: Stage, recipients: &[NodeId]) {
        let held = recipients.to_vec();
        self.cluster.set_frame_hook(move |_, recipient, frame| match get_step(&frame.message) {
            Some(Step::Store(certificate))
                if certificate.get_stage() == stage && held.contains(&recipient) =>
            {
                Verdict::Hold
            }
            _ => Verdict::Deliver,
        });
        let request = self.cluster.create_request(Operation::RefreshKey(self.key_id));
        self.cluster.send_request(self.holders[0], request);
        self.cluster.wait_until("the certificates are held", |cluster| {
            cluster.count_held_frames() == recipients.len()
        });
    }

    /// The power loss keeps the coordinator from noticing.
    fn restore_backup(&mut self, node_id: NodeId) {
        self.record_loss(node_id);
        self.cluster.cut_power(node_id);
        let offset = self.holders.iter().position(|holder| *holder == node_id).unwrap();
        self.cluster.restore_disk(node_id, &self.backups[offset]);
    }

    fn replace_node(&mut self, node_id: NodeId) {
        self.record_loss(node_id);
        self.cluster.replace_node(node_id);
    }

    fn record_loss(&mut self, node_id: NodeId) {
        self.unrecovered.insert(node_id);
        assert!(self.unrecovered.len() <= 2, "P7 does not cover {:?}", self.unrecovered);
    }

    /// Runs for half a second.
    #[track_caller]
    fn observe_cluster(&mut self) {
        let deadline = self.cluster.get_time() + SECOND / 2;
        while self.cluster.step(deadline) {
            self.unrecovered.retain(|holder| {
                get_key_state(&self.cluster, *holder, self.key_id) != KeyState::Recovered
            });
            for target_nodes in
                self.holders.iter().flat_map(|first| self.holders.map(|second| [*first, second]))
            {
                let is_covered = self.unrecovered.union(&target_nodes.into()).count() <= 2;
                assert!(
                    !is_covered || self.has_quorum_without(target_nodes),
                    "the loss of {target_nodes:?} destroys the key"
                );
            }
        }
    }

    fn has_quorum_without(&self, target_nodes: [NodeId; 2]) -> bool {
        let survivors = self.holders.into_iter().filter(|holder| !target_nodes.contains(holder));
        let versions: Vec<_> = survivors
            .flat_map(|holder| list_versions(&self.cluster, holder, self.key_id))
            .collect();
        (1..=3).any(|number| versions.iter().filter(|(other, _)| *other == number).count() >= 3)
    }

    /// Restores the second holder, which then recovers from holders that have only prepared version 2.
    fn recover_without_new_version(&mut self) {
        let [coordinator, target_node, ..] = self.holders;
        drop_messages(&mut self.cluster, move |sender, recipient, message| match message {
            Message::Reconcile(_) => (sender, recipient) == (coordinator, target_node),
            _ => get_step(message).is_some(),
        });
        self.restore_backup(target_node);
        self.observe_cluster();
        assert!(self.unrecovered.is_empty());
        assert_eq!(list_versions(&self.cluster, target_node, self.key_id), [(1, Stage::Settled)]);
        drop_messages(&mut self.cluster, move |_, recipient, message| {
            recipient == target_node && is_repair(message)
        });
        self.cluster.release_held_frames();
    }

    /// Loses the second holder, which hears each of the last three only while that one is lost too.
    fn hear_lost_holders_in_turn(
        mut self,
        lose_disk: fn(&mut Self, NodeId),
        is_audible: fn(&ReconcileMessage) -> bool,
    ) {
        let [_, waiting, others @ ..] = self.holders;
        let hear_only = |cluster: &mut Cluster, lost: Option<NodeId>| {
            drop_messages(cluster, move |sender, recipient, message| match message {
                Message::Reconcile(message) if recipient == waiting => {
                    Some(sender) != lost || !is_audible(message)
                }
                Message::Reconcile(_) => Some(recipient) == lost && sender != waiting,
                // A row would show the newest version too.
                Message::Catalog(_) => true,
                _ => get_step(message).is_some(),
            });
        };
        lose_disk(&mut self, waiting);
        for lost in others {
            hear_only(&mut self.cluster, Some(lost));
            lose_disk(&mut self, lost);

            (0..8).for_each(|_| self.observe_cluster());
            hear_only(&mut self.cluster, None);
            (0..8).for_each(|_| self.observe_cluster());
            assert_eq!(self.unrecovered, [waiting].into());
        }
        self.assert_convergence();
    }

    fn assert_convergence(mut self) {
        self.cluster.clear_frame_hook();
        (0..20).for_each(|_| self.observe_cluster());
        let [first, others @ ..] =
            self.holders.map(|holder| list_versions(&self.cluster, holder, self.key_id));
        assert!(matches!(first[..], [(_, Stage::Settled)]), "{first:?}");
        assert_eq!(others.to_vec(), vec![first; 4]);
        assert!(self.unrecovered.is_empty());
    }
}

/// Finds the holders that have no version when they answer a query that names version 2.
#[derive(Default)]
struct BlankAnswers {
    rounds: BTreeSet<u64>,
    senders: BTreeSet<NodeId>,
}

impl BlankAnswers {
    fn record_message(&mut self, sender: NodeId, message: &ReconcileMessage) {
        match message {
            ReconcileMessage::Query { round, known, .. }
                if known.iter().any(|(version, _)| version.number > 1) =>
            {
                self.rounds.insert(*round);
            }
            ReconcileMessage::View(view)
                if view.versions.is_empty() && self.rounds.contains(&view.round) =>
            {
                self.senders.insert(sender);
            }
            _ => {}
        }
    }
}

fn is_repair(message: &Message) -> bool {
    matches!(message, Message::Repair(_))
}

/// V1
#[test]
fn prepare_certificate_with_the_signature_of_a_lost_disk_loses_no_key() {
    let (mut adversary, holders) = Adversary::start();
    adversary.stall_refresh(Stage::Committed, &holders[1..]);
    adversary.recover_without_new_version();
    adversary.observe_cluster();
    adversary.assert_convergence();
}

/// V1
#[test]
fn commit_acknowledgement_of_a_lost_disk_loses_no_key() {
    let (mut adversary, holders) = Adversary::start();
    adversary.stall_refresh(Stage::Committed, &holders[2..]);
    adversary.cluster.run_for(SECOND / 100);
    adversary.recover_without_new_version();
    adversary.observe_cluster();
    adversary.assert_convergence();
}

/// R6
#[test]
fn holders_that_recover_at_different_times_are_not_split_between_versions() {
    let (mut adversary, holders) = Adversary::start();
    adversary.stall_refresh(Stage::Committed, &holders[1..]);
    adversary.recover_without_new_version();
    adversary.observe_cluster();
    adversary.replace_node(holders[2]);
    adversary.observe_cluster();
    assert!(adversary.unrecovered.is_empty());
    adversary.assert_convergence();
}

/// R6
#[test]
fn denials_of_holders_that_were_blank_in_turn_do_not_count() {
    let (mut adversary, holders @ [coordinator, waiting, first, second, _]) = Adversary::start();
    adversary.stall_refresh(Stage::Settled, &holders[1..]);
    adversary.cluster.set_disk_full(coordinator, true);
    let answers = Rc::new(RefCell::new(BlankAnswers::default()));
    let starve_repairs = |adversary: &mut Adversary, starved: NodeId, muted: Option<NodeId>| {
        let answers = answers.clone();
        drop_messages(&mut adversary.cluster, move |sender, recipient, message| match message {
            _ if is_repair_response(message) => [waiting, starved].contains(&recipient),
            Message::Reconcile(_) if recipient == waiting && Some(sender) == muted => true,
            Message::Reconcile(message) => {
                let is_query = matches!(message, ReconcileMessage::Query { .. });
                if waiting == if is_query { sender } else { recipient } {
                    answers.borrow_mut().record_message(sender, message);
                }
                false
            }
            _ => get_step(message).is_some(),
        });
    };
    // Without these answers, `waiting` would have no denial to count.
    let wait_for_blank_answer = |adversary: &mut Adversary, holder: NodeId| {
        let deadline = adversary.cluster.get_time() + 30 * SECOND;
        while !answers.borrow().senders.contains(&holder) {
            assert!(adversary.cluster.get_time() < deadline, "no blank answer from {holder:?}");
            adversary.observe_cluster();
        }
    };
    starve_repairs(&mut adversary, first, None);
    adversary.restore_backup(waiting);
    adversary.replace_node(first);
    (0..3).for_each(|_| adversary.observe_cluster());
    wait_for_blank_answer(&mut adversary, first);
    starve_repairs(&mut adversary, second, Some(first));
    (0..5).for_each(|_| adversary.observe_cluster());
    adversary.replace_node(second);
    wait_for_blank_answer(&mut adversary, second);
    (0..8).for_each(|_| adversary.observe_cluster());
    adversary.cluster.release_held_frames();
    adversary.observe_cluster();
    adversary.cluster.set_disk_full(coordinator, false);
    adversary.assert_convergence();
}

/// R6
#[test]
fn inventories_of_holders_that_were_blank_in_turn_do_not_count_as_heard() {
    let (adversary, _) = Adversary::start();
    adversary.hear_lost_holders_in_turn(Adversary::replace_node, |message| {
        !matches!(message, ReconcileMessage::View(_))
    });
}

/// R6: the inventories equal the waiting holder's own, so it opens no task and asks nobody.
#[test]
fn inventories_of_holders_that_were_restored_in_turn_do_not_count_as_heard() {
    let (adversary, _) = Adversary::start();
    adversary.hear_lost_holders_in_turn(Adversary::restore_backup, |message| {
        !matches!(message, ReconcileMessage::View(_))
    });
}

/// R6: the backups have an unsettled version, so the restored holder keeps asking the others.
#[test]
fn answers_of_holders_that_were_restored_in_turn_do_not_count_as_heard() {
    let (mut adversary, holders) = Adversary::start();
    adversary.stall_refresh(Stage::Settled, &holders[1..]);
    adversary.backups = holders.map(|holder| adversary.cluster.snapshot_disk(holder));
    adversary.cluster.clear_frame_hook();
    adversary.cluster.release_held_frames();
    adversary.observe_cluster();
    refresh_and_settle(&mut adversary.cluster, adversary.key_id);
    adversary.hear_lost_holders_in_turn(Adversary::restore_backup, |message| {
        !matches!(message, ReconcileMessage::Page(_))
    });
}
