//! V7: a corrupt holder can neither undo a confirmed refresh nor prevent its own drain.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use keymend_crypto::Quorum;
use keymend_protocol::api::Operation;
use keymend_protocol::deal::{DealMessage, Plan, Purpose, Reason, Resharing};
use keymend_protocol::key::{Certificate, CertifiedRecord, Claim, Endorsement, KeyRecord, Stage};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{AuditEvent, KeyId, NodeId};
use keymend_sim::{Cluster, Verdict};
use rand::RngExt;

use crate::retirement::can_retire;
use crate::support::*;

type Vote = (NodeId, Arc<KeyRecord>, Endorsement);

/// A key with a corrupt holder, which coordinates dealings and keeps their certificates.
struct CorruptHolder {
    cluster: Cluster,
    key: CertifiedRecord,
    key_id: KeyId,
    corrupt: NodeId,
    honest: [NodeId; 4],
    /// The prepare votes that the corrupt holder has received.
    votes: Rc<RefCell<Vec<Vote>>>,
}

impl CorruptHolder {
    fn start() -> Self {
        let (cluster, key, key_id, [honest @ .., corrupt]) = start_with_key(8);
        let mut fixture = Self { cluster, key, key_id, corrupt, honest, votes: Rc::default() };
        fixture.set_hook(move |sender, _, message| match message {
            Message::Settle(_) | Message::Reconcile(_) | Message::Deal(_) if sender == corrupt => {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        fixture
    }

    fn set_hook(&mut self, judge: impl Fn(NodeId, NodeId, &Message) -> Verdict + 'static) {
        let (votes, corrupt) = (self.votes.clone(), self.corrupt);
        self.cluster.set_frame_hook(move |sender, recipient, frame| {
            if let Message::Deal(DealMessage::Prepared { record, endorsement, .. }) = &frame.message
                && recipient == corrupt
            {
                votes.borrow_mut().push((sender, record.clone(), *endorsement));
            }
            judge(sender, recipient, &frame.message)
        });
    }

    /// Plans a dealing of `key` by the first 3 holders, and dates it ahead of the next refresh.
    fn create_plan(&mut self, highest: Option<CertifiedRecord>, reason: Reason) -> Arc<Plan> {
        let (parent, dealers) = (self.key.clone(), Quorum::ALL[0]);
        assert_eq!(parent.record.get_members(dealers), self.honest[..3]);
        Arc::new(Plan {
            attempt: self.cluster.get_rng().random(),
            layout: self.cluster.get_cluster_state().get_newest_layout().unwrap().get_id(),
            time_ms: self.cluster.get_unix_ms() + 29_000,
            purpose: Purpose::Reshare(Resharing {
                parent,
                dealers,
                highest,
                row_number: 0,
                known_refreshes: Vec::new(),
                reason,
            }),
        })
    }

    fn send_plan(&mut self, plan: &Arc<Plan>, participants: &[NodeId]) {
        for participant in participants {
            self.cluster.inject_message(
                self.corrupt,
                *participant,
                DealMessage::Start(plan.clone()),
            );
        }
        self.cluster.run_for(SECOND / 50);
    }

    /// Returns the prepare certificate, if every honest recipient has voted.
    fn take_certificate(&mut self) -> Option<CertifiedRecord> {
        let votes = self.votes.take();
        let record = votes.first()?.1.clone();
        let message = Claim::Prepare.get_signed_message(&record.compute_version_id().digest);
        let state = self.cluster.get_cluster_state();
        let own = Endorsement {
            incarnation: state.get_current_incarnation(self.corrupt).unwrap().1,
            signature: self.cluster.get_incarnation_key(self.corrupt).sign_message(&message),
        };
        let find_vote = |holder: &NodeId| {
            let vote = votes.iter().find(|vote| vote.0 == *holder).map(|vote| vote.2);
            vote.or((*holder == self.corrupt).then_some(own))
        };
        let endorsements = record.holders.iter().map(find_vote).collect::<Option<Vec<_>>>()?;
        let certificate =
            Certificate { claim: Claim::Prepare, endorsements: endorsements.try_into().unwrap() };
        Some(CertifiedRecord { record, certificate: certificate.into() })
    }

    fn deal_version(
        &mut self,
        highest: Option<CertifiedRecord>,
        reason: Reason,
    ) -> Option<CertifiedRecord> {
        let plan = self.create_plan(highest, reason);
        let mut participants = [&self.honest[..], &self.cluster.get_holders(self.key_id)].concat();
        participants.sort();
        participants.dedup();
        participants.retain(|node_id| *node_id != self.corrupt);
        self.send_plan(&plan, &participants);
        self.take_certificate()
    }

    /// Uses a client's refresh request for version 2, and supersedes it up to version `number`.
    fn deal_withheld_versions(&mut self, number: u64) -> CertifiedRecord {
        let request = self.cluster.create_request(Operation::RefreshKey(self.key_id));
        let refresh = self.deal_version(None, Reason::Refresh(request.into())).unwrap();
        (2..number).fold(refresh, |highest, _| {
            self.deal_version(Some(highest), Reason::Supersede).unwrap()
        })
    }

    fn send_certificate(&mut self, sender: NodeId, recipients: &[NodeId], key: &CertifiedRecord) {
        let (key_id, version) = (self.key_id, key.record.compute_version_id());
        for recipient in recipients {
            let step = Step::Store(key.certificate.clone());
            self.cluster.inject_message(
                sender,
                *recipient,
                SettleMessage { key_id, version, step },
            );
        }
        self.cluster.run_for(SECOND / 50);
    }

    /// Commits `highest` and further versions on `recipients`, until one of them refuses.
    fn exhaust_limit(&mut self, mut highest: Option<CertifiedRecord>, recipients: &[NodeId]) {
        while let Some(certified) = highest {
            self.send_certificate(self.corrupt, recipients, &certified);
            if recipients == self.honest {
                self.key = certified.clone();
            }
            highest = self.deal_version(Some(certified), Reason::Supersede);
        }
    }

    /// Has another node present `withheld`, and checks that `refreshed` stays the only version.
    fn assert_refresh_lasts(&mut self, refreshed: &CertifiedRecord, withheld: &CertifiedRecord) {
        let (outsider, honest) =
            (find_outsider(&self.cluster, &self.key.record.holders), self.honest);
        self.send_certificate(outsider, &honest, withheld);
        self.cluster.run_for(30 * SECOND);
        for holder in honest {
            assert_eq!(self.cluster.get_key(holder, self.key_id).unwrap().record, refreshed.record);
        }
    }
}

/// The runbook's answer to a compromised holder: replace it, then refresh its keys.
#[test]
fn confirmed_refresh_makes_the_shares_of_a_fenced_holder_useless() {
    let mut fixture = CorruptHolder::start();
    let withheld = fixture.deal_withheld_versions(5);
    fixture.cluster.replace_node(fixture.corrupt);
    fixture.cluster.clear_frame_hook();
    fixture.cluster.wait_until_ready();
    let refreshed = refresh_and_settle(&mut fixture.cluster, fixture.key_id);
    assert!(refreshed.record.number < withheld.record.number);
    fixture.assert_refresh_lasts(&refreshed, &withheld);
}

/// Three backups have a prepared share of a version whose certificate a corrupt holder has withheld.
#[test]
fn backups_from_a_dealing_do_not_undo_a_refresh() {
    let mut fixture = CorruptHolder::start();
    let withheld = fixture.deal_withheld_versions(5);
    let restored = &fixture.honest[..3];
    let backups: Vec<_> = restored.iter().map(|id| fixture.cluster.snapshot_disk(*id)).collect();
    fixture.cluster.clear_frame_hook();
    let refreshed = refresh_and_settle(&mut fixture.cluster, fixture.key_id);
    for (node_id, backup) in restored.iter().zip(&backups) {
        fixture.cluster.restore_disk(*node_id, backup);
    }
    let (corrupt, honest) = (fixture.corrupt, fixture.honest);
    let is_repaired = (0..1000).any(|_| {
        fixture.send_certificate(corrupt, &honest, &withheld);
        let entry = fixture.cluster.get_stored_entry(honest[3], fixture.key_id).unwrap();
        entry.versions.iter().any(|held| held.record == withheld.record)
    });
    assert!(is_repaired);
    [corrupt, honest[3]].into_iter().for_each(|node_id| fixture.cluster.restart_node(node_id));
    fixture.cluster.run_for(30 * SECOND);
    let current = fixture.cluster.get_key(honest[3], fixture.key_id).unwrap();
    assert!(refreshed.record.number < withheld.record.number);
    assert!(current.record.number > withheld.record.number);
    fixture.cluster.wait_until_settled(&current);
    fixture.cluster.sign_with_key(honest[0], &current).unwrap();
}

/// V3: all 5 holders have prepared a higher version, whose coordinator never sends its certificate.
#[test]
fn refresh_does_not_give_way_to_a_rival_forever() {
    let mut fixture = CorruptHolder::start();
    let highest = fixture.deal_withheld_versions(2);
    let plan = fixture.create_plan(Some(highest), Reason::Supersede);
    let (corrupt, honest, key_id) = (fixture.corrupt, fixture.honest, fixture.key_id);
    drop_messages(&mut fixture.cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Prepare))
    });
    let all_holders = [&honest[..], &[corrupt]].concat();
    let outsider = find_outsider(&fixture.cluster, &all_holders);
    for holder in all_holders {
        fixture.cluster.inject_message(outsider, holder, DealMessage::Start(plan.clone()));
    }
    fixture.cluster.run_for(SECOND / 10);
    let request = fixture.cluster.create_request(Operation::RefreshKey(key_id));
    let error = fixture.cluster.execute_key_request(honest[0], request).unwrap_err();
    assert!(error.message.contains("a concurrent dealing replaces version"), "{error}");
    fixture.cluster.wait_until("the refresh settles", |cluster| {
        honest.iter().all(|holder| list_versions(cluster, *holder, key_id) == [(2, Stage::Settled)])
    });
}

/// The coordinator of the refresh is the only honest holder that lacks the certificate.
#[test]
fn refresh_is_not_confirmed_below_a_committed_version() {
    let mut fixture = CorruptHolder::start();
    let withheld = fixture.deal_withheld_versions(4);
    let (corrupt, honest, key_id) = (fixture.corrupt, fixture.honest, fixture.key_id);
    fixture.send_certificate(corrupt, &honest[1..], &withheld);
    fixture.cluster.clear_frame_hook();
    let request = fixture.cluster.create_request(Operation::RefreshKey(key_id));
    let mut attempts = std::iter::repeat_with(|| {
        let result = fixture.cluster.execute_key_request(honest[0], request.clone());
        fixture.cluster.run_for(SECOND);
        result
    });
    let refreshed = attempts.by_ref().take(10).find_map(Result::ok).unwrap();
    fixture.assert_refresh_lasts(&refreshed, &withheld);
}

/// The sub-shares leave the dealers before the refresh begins, and arrive after its commit. The
/// recipients have stored its settle certificate in one case, and not in the other.
#[test]
fn dealing_that_began_before_a_refresh_is_not_prepared_after_it() {
    for is_settled in [false, true] {
        let mut fixture = CorruptHolder::start();
        let highest = fixture.deal_withheld_versions(3);
        let (honest, key_id) = (fixture.honest, fixture.key_id);
        let plan = fixture.create_plan(Some(highest), Reason::Supersede);
        let stale_id = plan.compute_id(fixture.corrupt);
        fixture.set_hook(move |_, _, message| match message {
            Message::Deal(DealMessage::SubShare { dealing_id, .. }) if *dealing_id == stale_id => {
                Verdict::Hold
            }
            Message::Settle(SettleMessage { step: Step::Store(certificate), .. })
                if certificate.get_stage() == Stage::Settled && !is_settled =>
            {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        fixture.send_plan(&plan, &honest);
        let request = fixture.cluster.create_request(Operation::RefreshKey(key_id));
        fixture.cluster.send_request(fixture.corrupt, request);
        fixture.cluster.run_for(SECOND / 10);
        let stage = if is_settled { Stage::Settled } else { Stage::Committed };
        assert!(list_versions(&fixture.cluster, honest[0], key_id).contains(&(2, stage)));
        fixture.votes.take();
        assert_eq!(fixture.cluster.release_held_frames(), 3 * 4);
        fixture.cluster.run_for(SECOND / 10);
        assert_eq!(fixture.votes.borrow().len(), 0, "is_settled: {is_settled}");
    }
}

/// The network delays the sub-shares until their plan almost expires, or for 5 minutes. The settle
/// certificate never arrives.
#[test]
fn delayed_dealing_is_not_prepared_after_an_unsettled_refresh() {
    [55, 300].into_iter().for_each(|delay_seconds| check_delayed_dealing(delay_seconds * SECOND));
}

fn check_delayed_dealing(delay: std::time::Duration) {
    let mut fixture = CorruptHolder::start();
    let highest = fixture.deal_withheld_versions(3);
    let (corrupt, honest, key_id) = (fixture.corrupt, fixture.honest, fixture.key_id);
    let plan = fixture.create_plan(Some(highest), Reason::Supersede);
    let (stale_id, victim) = (plan.compute_id(corrupt), honest[3]);
    fixture.set_hook(move |sender, recipient, message| match message {
        Message::Deal(DealMessage::SubShare { dealing_id, .. })
            if *dealing_id == stale_id && recipient == victim =>
        {
            Verdict::Hold
        }
        Message::Settle(SettleMessage { step: Step::Store(certificate), .. })
            if certificate.get_stage() == Stage::Settled && recipient == victim =>
        {
            Verdict::Drop
        }
        Message::Reconcile(_) if [sender, recipient].contains(&victim) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    fixture.send_plan(&plan, &honest);
    let early_votes = fixture.votes.take();
    assert_eq!(early_votes.len(), 3);
    let refreshed = fixture.cluster.refresh_key(honest[0], key_id).unwrap();
    fixture.cluster.run_for(delay);
    let unsettled = (get_generation(&fixture.cluster, &refreshed), Stage::Committed);
    assert!(list_versions(&fixture.cluster, victim, key_id).contains(&unsettled));
    fixture.votes.replace(early_votes);
    fixture.send_plan(&plan, &[victim]);
    assert_eq!(fixture.cluster.release_held_frames(), 3);
    fixture.cluster.run_for(SECOND / 10);
    assert!(fixture.take_certificate().is_none(), "the stale version has a certificate");
}

/// V3: only one holder has committed the refresh, and a higher version cannot settle either.
#[test]
fn refresh_that_cannot_settle_does_not_bar_its_supersession() {
    let mut fixture = CorruptHolder::start();
    let (corrupt, honest, key_id) = (fixture.corrupt, fixture.honest, fixture.key_id);
    let refresh = fixture.deal_withheld_versions(2);
    let higher = fixture.deal_version(Some(refresh.clone()), Reason::Supersede).unwrap();
    drop_messages(&mut fixture.cluster, |_, _, message| {
        matches!(message, Message::Settle(_) | Message::Reconcile(_))
    });
    fixture.send_certificate(corrupt, &honest[..1], &refresh);
    fixture.send_certificate(corrupt, &honest[1..2], &higher);
    // Each holder loses its prepared shares.
    for holder in honest {
        let mut disk = fixture.cluster.snapshot_disk(holder);
        let entry = Arc::make_mut(disk.entries.get_mut(&key_id).unwrap());
        entry.versions.retain(|held| held.certificate.is_some());
        fixture.cluster.restore_disk(holder, &disk);
    }
    fixture.cluster.clear_frame_hook();
    fixture.cluster.wait_until("version 4 settles", |cluster| {
        honest.iter().all(|holder| list_versions(cluster, *holder, key_id) == [(4, Stage::Settled)])
    });
}

/// V3: the holders' inventories agree, so only the timeout of the committed version causes a query.
#[test]
fn repeated_dealings_do_not_hide_a_stalled_version() {
    let mut fixture = CorruptHolder::start();
    let (refresh, corrupt, honest) =
        (fixture.deal_withheld_versions(2), fixture.corrupt, fixture.honest);
    let has_queried = Rc::new(std::cell::Cell::new(false));
    let flag = has_queried.clone();
    fixture.set_hook(move |sender, _, message| match message {
        Message::Reconcile(ReconcileMessage::Query { .. }) if sender != corrupt => {
            flag.set(true);
            Verdict::Drop
        }
        Message::Settle(_) | Message::Reconcile(_) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    fixture.send_certificate(corrupt, &honest, &refresh);
    for _ in 0..6 {
        fixture.deal_version(Some(refresh.clone()), Reason::Supersede).unwrap();
        fixture.cluster.run_for(SECOND);
    }
    assert!(has_queried.get());
}

#[test]
fn holder_that_exhausts_the_version_limit_can_be_drained() {
    let mut fixture = CorruptHolder::start();
    let (refresh, honest) = (fixture.deal_withheld_versions(2), fixture.honest);
    fixture.exhaust_limit(Some(refresh), &honest);
    assert!(list_versions(&fixture.cluster, honest[0], fixture.key_id).len() > 20);
    let CorruptHolder { mut cluster, key_id, corrupt, .. } = fixture;
    cluster.destroy_node(corrupt);
    cluster.clear_frame_hook();
    cluster.change_layout(&[], &[corrupt]);
    cluster.wait_until("the key has moved", can_retire);
    refresh_and_settle(&mut cluster, key_id);
}

/// The drained holder coordinates moves, and commits each on one new holder only.
#[test]
fn drained_holder_cannot_exhaust_the_limit_of_the_new_layout() {
    let mut fixture = CorruptHolder::start();
    let pause = fixture.cluster.get_cluster_state().propose_move_rate(0);
    fixture.cluster.publish_records(vec![pause]);
    fixture.cluster.change_layout(&[], &[fixture.corrupt]);
    fixture.cluster.run_for(SECOND);
    let old_holders = fixture.key.record.holders;
    let new_holders = fixture.cluster.get_holders(fixture.key_id);
    let newcomer = new_holders.into_iter().find(|holder| !old_holders.contains(holder)).unwrap();
    let first = fixture.deal_version(None, Reason::Move);
    fixture.exhaust_limit(first, &[newcomer]);
    let CorruptHolder { mut cluster, key_id, corrupt, .. } = fixture;
    assert!(list_versions(&cluster, newcomer, key_id).len() > 10);
    cluster.destroy_node(corrupt);
    // The other holders drop their prepared shares, so no version of the new layout can settle.
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Settle(_) | Message::Reconcile(_))
    });
    cluster.run_for(70 * SECOND);
    cluster.clear_frame_hook();
    cluster.wait_until("the key has moved", can_retire);
    refresh_and_settle(&mut cluster, key_id);
}

/// The corrupt node always has the certificate of a higher version, so it can deal without end.
#[test]
fn chain_of_supersessions_does_not_fill_the_audit_log() {
    check_chain_of_supersessions(false);
}

/// The refresh is prepared again beside each version, and never settles.
#[test]
fn replayed_refresh_does_not_exempt_supersessions_from_the_audit_budget() {
    check_chain_of_supersessions(true);
}

fn check_chain_of_supersessions(replays_refresh: bool) {
    let mut fixture = CorruptHolder::start();
    let (holders, key_id) = (fixture.key.record.holders, fixture.key_id);
    fixture.corrupt = find_outsider(&fixture.cluster, &holders);
    fixture.set_hook(|_, _, message| match get_step(message) {
        Some(Step::Prepare) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let mut current = fixture.deal_withheld_versions(2);
    let mut request = fixture.cluster.create_request(Operation::RefreshKey(key_id));
    for number in 2..202 {
        // A request expires after about 100 iterations.
        if number % 50 == 0 {
            request = fixture.cluster.create_request(Operation::RefreshKey(key_id));
        }
        if replays_refresh {
            let reason = Reason::Refresh(request.clone().into());
            fixture.deal_version(Some(current.clone()), reason).unwrap();
        }
        let next = fixture.deal_version(Some(current.clone()), Reason::Supersede).unwrap();
        fixture.send_certificate(fixture.corrupt, &holders, &current);
        let hint = ReconcileMessage::Changed(key_id);
        fixture.cluster.inject_message(holders[1], holders[0], hint);
        fixture.cluster.wait_until("the version settles", |cluster| {
            let is_settled =
                |holder| list_versions(cluster, holder, key_id)[0] == (number, Stage::Settled);
            holders.into_iter().all(is_settled)
        });
        fixture.key = std::mem::replace(&mut current, next);
    }
    let get_settled_number = |event: &AuditEvent| match event {
        AuditEvent::VersionSettled { version, .. } => Some(*version),
        _ => None,
    };
    let events = fixture.cluster.get_audit_events(holders[0]);
    let numbers: Vec<_> = (events.iter().filter_map(get_settled_number))
        .map(|number| fixture.cluster.get_generation(key_id, number))
        .collect();
    assert!(numbers.starts_with(&[1, 2, 3]) && numbers.len() < 150, "{numbers:?}");
    // The client's refresh is logged although the budget is spent.
    fixture.cluster.clear_frame_hook();
    fixture.cluster.run_for(5 * SECOND);
    let refreshed = refresh_and_settle(&mut fixture.cluster, key_id);
    let events = fixture.cluster.get_audit_events(holders[0]);
    assert_eq!(events.iter().rev().find_map(get_settled_number), Some(refreshed.record.number));
}

/// A dealing exports the key to its recipients, even if no version ever settles.
#[test]
fn dealer_logs_its_dealings_and_bounds_their_repetition() {
    let mut fixture = CorruptHolder::start();
    let request = fixture.cluster.create_request(Operation::RefreshKey(fixture.key_id));
    for _ in 0..100 {
        let refresh = fixture.deal_version(None, Reason::Refresh(request.clone().into()));
        fixture.deal_version(refresh, Reason::Supersede).unwrap();
    }
    let CorruptHolder { mut cluster, key, key_id, corrupt, honest, .. } = fixture;
    let list_dealings = |cluster: &Cluster, node_id| -> Vec<_> {
        let events = cluster.get_audit_events(node_id).iter();
        events.filter(|event| matches!(event, AuditEvent::Dealt { .. })).cloned().collect()
    };
    let create_event =
        |layout, recipients| AuditEvent::Dealt { key_id, version: 1, layout, recipients };
    // Of 200 dealings, the first is always logged, and 100 fit the budget of repetitions.
    assert_eq!(list_dealings(&cluster, honest[0]), vec![create_event(1, key.record.holders); 101]);
    assert_eq!(list_dealings(&cluster, honest[3]), []);
    cluster.destroy_node(corrupt);
    cluster.change_layout(&[], &[corrupt]);
    cluster.wait_until("the key has moved", can_retire);
    let moved = create_event(2, cluster.get_holders(key_id));
    let has_logged = |holder: &&NodeId| list_dealings(&cluster, **holder).contains(&moved);
    assert!(honest.iter().filter(has_logged).count() >= 3);
}

#[test]
fn settled_version_from_backups_does_not_replace_a_later_refresh() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    cluster.run_for(5 * SECOND);
    let first_backups = holders.map(|holder| cluster.snapshot_disk(holder));
    for _ in 0..2 {
        cluster.refresh_key(holders[0], key_id).unwrap();
        cluster.run_for(5 * SECOND);
    }
    let later_backups = holders.map(|holder| cluster.snapshot_disk(holder));
    let old_shares = list_shares(&cluster, holders[0], key_id);
    for (holder, backup) in holders.iter().zip(&first_backups) {
        cluster.restore_disk(*holder, backup);
    }
    cluster.run_for(10 * SECOND);
    cluster.refresh_key(holders[0], key_id).unwrap();
    cluster.run_for(5 * SECOND);
    for (holder, backup) in holders.iter().zip(&later_backups).take(3) {
        cluster.restore_disk(*holder, backup);
    }
    cluster.run_for(120 * SECOND);
    assert!(
        list_shares(&cluster, holders[0], key_id) != old_shares,
        "backups with a higher version undo a refresh"
    );
}
