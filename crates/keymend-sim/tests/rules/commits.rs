//! T11 to T14: changes that the nodes' votes commit, and those that take effect without them.

use keymend_crypto::Scheme;
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::api::{ErrorCode, KeyPresence, NodeState};
use keymend_protocol::cluster::{
    ChangeCursor, ChangeError, CommitError, CommitStep, Grant, KeyStatus, KeyStatusRecord,
    LogEntry, NodeRecord, OperatorSet, Permission, Record, SignedChange, VotePhase, VoteRefusal,
    VoteRequest, VoteResponse,
};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::{Alarm, KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Submitter};

use crate::omission_spread::sign_freezes;
use crate::support::*;

/// Starts a cluster with one key, in which only the nodes' votes commit a change.
pub fn start_voting_cluster(options: ClusterOptions) -> (Cluster, CertifiedRecord) {
    let mut cluster = Cluster::start(ClusterOptions { has_log: true, ..options });
    cluster.set_automatic_commits(false);
    let key = cluster.create_key(Scheme::Ed25519);
    (cluster, key)
}

pub fn start_nodes(node_count: u32) -> (Cluster, CertifiedRecord) {
    start_voting_cluster(ClusterOptions { node_count, ..Default::default() })
}

fn list_ids(ids: impl IntoIterator<Item = u32>) -> Vec<NodeId> {
    ids.into_iter().map(NodeId).collect()
}

fn approve_client(cluster: &Cluster, client: PublicKey, is_granted: bool) -> SignedChange {
    let grants = Permission::ALL.map(|permission| Grant { namespace: None, permission });
    let grants = if is_granted { grants.into() } else { Vec::new() };
    let record = cluster.get_cluster_state().propose_client(client, "client".into(), grants);
    cluster.approve_records(vec![record])
}

fn approve_enrollment(cluster: &Cluster, byte: u8) -> SignedChange {
    approve_client(cluster, PublicKey([byte; 32]), true)
}

pub fn approve_revocation(cluster: &Cluster) -> SignedChange {
    approve_client(cluster, cluster.get_client_key().get_public_key(), false)
}

fn approve_key_status(cluster: &Cluster, key: &CertifiedRecord, status: KeyStatus) -> SignedChange {
    let record = cluster.get_cluster_state().propose_key_status(key.record.key_id, status);
    cluster.approve_records(vec![record])
}

fn list_nodes_with(cluster: &Cluster, change: &SignedChange) -> Vec<NodeId> {
    let mut node_ids = cluster.list_running_nodes();
    node_ids.retain(|node_id| {
        let state = cluster.get_node(*node_id).get_cluster_state();
        state.get_changes().contains_key(&change.compute_digest())
    });
    node_ids
}

fn list_omission_counts(cluster: &Cluster) -> Vec<usize> {
    let count_omissions = |node_id| cluster.get_node(node_id).get_status().omitted_changes.len();
    cluster.list_running_nodes().into_iter().map(count_omissions).collect()
}

fn submit_to_all(cluster: &mut Cluster, change: &SignedChange) {
    for node_id in cluster.list_running_nodes() {
        cluster.submit_changes(node_id, std::slice::from_ref(change));
    }
}

pub fn create_submitter(cluster: &Cluster, change: &SignedChange, reachable: &[u32]) -> Submitter {
    let mut submitter = cluster.create_submitter(vec![change.clone()]);
    submitter.reachable = list_ids(reachable.iter().copied());
    submitter
}

/// Runs `submitter` until it is about to send the request of `phase`, and returns that request.
pub fn run_until_phase(
    cluster: &mut Cluster,
    submitter: &mut Submitter,
    phase: VotePhase,
) -> VoteRequest {
    let is_reached =
        |step: &_| matches!(step, CommitStep::Send { request, .. } if request.phase == phase);
    assert_eq!(cluster.run_submitter(submitter, is_reached), None);
    let Some(CommitStep::Send { request, .. }) = submitter.get_step() else { unreachable!() };
    (**request).clone()
}

/// Gets a commit certificate for `change` from `voters`, and tells nobody.
fn lock_change(cluster: &mut Cluster, change: &SignedChange, voters: &[u32]) -> Submitter {
    let mut submitter = create_submitter(cluster, change, voters);
    let is_certified = |step: &_| matches!(step, CommitStep::Deliver(_));
    assert_eq!(cluster.run_submitter(&mut submitter, is_certified), None);
    submitter
}

fn get_refusal(result: Result<(), CommitError>) -> VoteRefusal {
    let Err(CommitError::Refused { refusal, .. }) = result else { panic!("{result:?}") };
    refusal
}

fn assert_refused_change(result: Result<(), CommitError>, expected: ChangeError) {
    let refusal = get_refusal(result);
    assert!(
        matches!(&refusal, VoteRefusal::InvalidChange { problem, .. } if *problem == expected.to_string()),
        "{refusal:?}"
    );
}

#[track_caller]
fn assert_converged(cluster: &mut Cluster) {
    cluster.run_for(10 * SECOND);
    cluster.sync_operators();
    for node_id in cluster.list_running_nodes() {
        let status = cluster.get_node(node_id).get_status();
        assert_eq!(status.stored_state_digest, cluster.get_cluster_state().get_digest());
        assert_eq!(status.state, NodeState::Serving);
    }
}

#[track_caller]
fn assert_revoked(cluster: &mut Cluster, key: &CertifiedRecord) {
    for node_id in cluster.list_running_nodes() {
        let code = get_error_code(cluster.sign_with_key(node_id, key));
        assert_eq!(code, Some(ErrorCode::Unauthenticated), "node {node_id}");
    }
}

/// T12
#[test]
fn grant_takes_effect_only_through_its_commit() {
    let (mut cluster, _) = start_nodes(5);
    let change = approve_enrollment(&cluster, 1);
    submit_to_all(&mut cluster, &change);
    let message = LinkMessage::Changes { page: None, changes: vec![change.clone()] };
    assert!(cluster.inject_message(NodeId(1), NodeId(2), Message::Link(message)));
    cluster.run_for(SECOND);
    assert_eq!(list_nodes_with(&cluster, &change), []);
    cluster.crash_node(NodeId(5));
    cluster.finish_submitter(create_submitter(&cluster, &change, &[1, 2, 3])).unwrap();
    cluster.restart_node(NodeId(5));
    assert_converged(&mut cluster);
    assert_eq!(list_nodes_with(&cluster, &change), cluster.list_nodes());
}

/// T11, T12
#[test]
fn entry_needs_the_commit_votes_of_a_quorum_and_all_of_its_changes() {
    let (mut cluster, _) = start_nodes(5);
    let (first, second) = (approve_enrollment(&cluster, 1), approve_enrollment(&cluster, 2));
    let mut submitter = cluster.create_submitter(vec![first.clone(), second.clone()]);
    let prepared = run_until_phase(&mut cluster, &mut submitter, VotePhase::Commit).attempt;
    cluster.run_submitter(&mut submitter, |step| matches!(step, CommitStep::Deliver(_)));
    let Some(CommitStep::Deliver(changes)) = submitter.get_step().cloned() else { panic!() };
    let entry = changes.last().unwrap().clone();
    let with_votes = |indexes: &[usize]| {
        let approvals = indexes.iter().map(|index| entry.approvals[*index]).collect();
        SignedChange { approvals, ..entry.clone() }
    };
    for changes in [
        vec![first.clone(), second.clone(), prepared],
        vec![first.clone(), second.clone(), with_votes(&[0, 1])],
        vec![first.clone(), second.clone(), with_votes(&[0, 1, 1])],
        vec![first.clone(), entry.clone()],
        vec![first.clone(), SignedChange { approvals: Vec::new(), ..second }, entry.clone()],
    ] {
        cluster.submit_changes(NodeId(1), &changes);
        assert_eq!(list_nodes_with(&cluster, &first), []);
    }
    cluster.submit_changes(NodeId(1), &changes);
    assert_eq!(list_nodes_with(&cluster, &first), [NodeId(1)]);
}

/// T11
#[test]
fn concurrent_submitters_commit_one_after_another() {
    let (mut cluster, _) = start_nodes(7);
    let changes = [1, 2, 3, 4].map(|byte| approve_enrollment(&cluster, byte));
    let mut submitters =
        Vec::from(changes.clone().map(|change| cluster.create_submitter(vec![change])));
    while !submitters.is_empty() {
        submitters
            .retain_mut(|submitter| submitter.advance(&mut cluster).map(Result::unwrap).is_none());
        cluster.run_for(SECOND / 1000);
    }
    assert_converged(&mut cluster);
    let state = cluster.get_cluster_state();
    assert_eq!((state.get_next_log_index(), state.list_log_changes().count()), (5, 5));
    assert!(changes.iter().all(|change| state.is_committed(&change.compute_digest())));
}

/// T11
#[test]
fn next_submitter_finishes_a_lock_that_has_survived_a_power_loss() {
    let (mut cluster, _) = start_nodes(5);
    let (first, second) = (approve_enrollment(&cluster, 1), approve_enrollment(&cluster, 2));
    let delayed = lock_change(&mut cluster, &first, &[1, 2, 3]);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.cut_power(node_id));
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.wait_until_ready();
    cluster.finish_submitter(create_submitter(&cluster, &second, &[3, 4, 5])).unwrap();
    assert!(cluster.get_cluster_state().is_committed(&first.compute_digest()));
    cluster.finish_submitter(delayed).unwrap();
    assert_converged(&mut cluster);
    assert_eq!(cluster.get_cluster_state().list_log_changes().count(), 3);
}

/// T11
#[test]
fn node_releases_no_vote_that_it_cannot_store() {
    let (mut cluster, _) = start_nodes(5);
    let mut submitter = cluster.create_submitter(vec![approve_enrollment(&cluster, 1)]);
    let request = run_until_phase(&mut cluster, &mut submitter, VotePhase::Prepare);
    cluster.set_disk_full(NodeId(1), true);
    let vote = cluster.request_vote(NodeId(1), request).unwrap();
    cluster.run_for(SECOND / 2);
    assert_eq!(cluster.get_node(NodeId(1)).release_vote(&vote), None);
    cluster.set_disk_full(NodeId(1), false);
    cluster.run_for(2 * SECOND);
    assert!(matches!(cluster.get_node(NodeId(1)).release_vote(&vote), Some(VoteResponse::Vote(_))));
}

/// T3, T11
#[test]
fn only_a_serving_node_votes_and_only_for_an_operator() {
    let (mut cluster, _) = start_nodes(5);
    let change = approve_enrollment(&cluster, 1);
    let outsider = SigningKey::generate(cluster.get_rng());
    let submitter = cluster.create_submitter_with_key(vec![change.clone()], outsider);
    let refusal = get_refusal(cluster.finish_submitter(submitter));
    assert!(matches!(refusal, VoteRefusal::InvalidRequest { .. }), "{refusal:?}");
    cluster.partition_nodes(&[NodeId(3)]);
    cluster.restart_node(NodeId(3));
    let result = cluster.finish_submitter(create_submitter(&cluster, &change, &[1, 2, 3]));
    assert_eq!(
        result,
        Err(CommitError::NoQuorum { available_count: 2, voter_count: 5, quorum: 3 })
    );
}

/// T11: a corrupt voter must not get a change that SDKs would take, unless a quorum has accepted it.
#[test]
fn prepare_request_contains_no_valid_change() {
    let (mut cluster, _) = start_nodes(5);
    let rotation = cluster.propose_rotation();
    let mut submitter = cluster.create_submitter(vec![rotation.change]);
    let request = run_until_phase(&mut cluster, &mut submitter, VotePhase::Prepare);
    let outcome = cluster.get_cluster_state().clone().merge_changes(&request.changes);
    assert_eq!(outcome.refused[0].1, ChangeError::NotSubmitted);
}

/// T11
#[test]
fn reported_round_without_an_operator_signature_is_ignored() {
    let (mut cluster, _) = start_nodes(5);
    let state = cluster.get_cluster_state().clone();
    let mut committer =
        keymend_protocol::cluster::Committer::new(vec![approve_enrollment(&cluster, 1)]);
    let (outsider, operator) =
        (SigningKey::generate(cluster.get_rng()), cluster.get_operator_keys()[0].clone());
    let mut rounds = Vec::new();
    for (key, reported) in
        [(&outsider, 5000), (&operator, u64::MAX), (&operator, 7000), (&operator, 0)]
    {
        let CommitStep::Sign { mut entry, round, .. } = committer.start_attempt(&state, 1000)
        else {
            panic!()
        };
        rounds.push(round);
        entry.add_submission(key, reported);
        for node_id in list_ids(1..=3) {
            let refusal = VoteRefusal::Superseded { attempt: entry.clone().into() };
            committer.add_response(&state, node_id, VoteResponse::Refusal(refusal));
        }
        assert!(matches!(committer.finish_phase(&state), CommitStep::Retry(_)));
    }
    assert_eq!(rounds, [1000, 1001, 1002, 7001]);
}

/// T11: a rotation without a commit does not end the index at which a stolen key has raised the round.
#[test]
fn round_of_a_retired_operator_is_exceeded() {
    let (mut cluster, _) = start_nodes(5);
    let (mut state, retired) =
        (cluster.get_cluster_state().clone(), cluster.get_operator_keys()[0].clone());
    assert_eq!(state.merge_changes(&[cluster.propose_rotation().change]).refused, []);
    assert!(!state.get_operators().get_keys().contains(&retired.get_public_key()));
    let mut committer = keymend_protocol::cluster::Committer::new(Vec::new());
    let CommitStep::Sign { mut entry, .. } = committer.start_attempt(&state, 1000) else {
        panic!()
    };
    entry.add_submission(&retired, 7000);
    for node_id in list_ids(1..=3) {
        let refusal = VoteRefusal::Superseded { attempt: entry.clone().into() };
        committer.add_response(&state, node_id, VoteResponse::Refusal(refusal));
    }
    committer.finish_phase(&state);
    assert!(matches!(committer.start_attempt(&state, 1000), CommitStep::Sign { round: 7001, .. }));
}

/// T11
#[test]
fn operator_quorum_overrides_a_lock() {
    let (mut cluster, _) = start_nodes(5);
    let abandoned = approve_enrollment(&cluster, 1);
    let submitter = lock_change(&mut cluster, &abandoned, &[1, 2, 3]);
    let Some(CommitStep::Deliver(changes)) = submitter.get_step() else { panic!() };
    let record = Record::OverrideLock(changes.last().unwrap().compute_digest());
    cluster.commit_changes(vec![cluster.approve_records(vec![record])]).unwrap();
    cluster.commit_changes(vec![approve_enrollment(&cluster, 2)]).unwrap();
    assert_converged(&mut cluster);
    assert_eq!(list_nodes_with(&cluster, &abandoned), []);
}

/// T10
#[test]
fn corrupt_node_spreads_no_expired_submission() {
    let (mut cluster, _) = start_nodes(5);
    let expired = crate::proposals::sign_expired_submission(&cluster);
    let message = LinkMessage::Changes { page: None, changes: vec![expired.clone()] };
    assert!(cluster.inject_message(NodeId(1), NodeId(2), Message::Link(message)));
    cluster.run_for(SECOND);
    assert_eq!(list_nodes_with(&cluster, &expired), []);
    // Neither does a command to which that node has given it.
    let mut submitter = cluster.create_submitter(vec![approve_enrollment(&cluster, 1)]);
    submitter.state.merge_changes(std::slice::from_ref(&expired));
    assert_eq!(cluster.run_submitter(&mut submitter, |_| false), Some(Ok(())));
    let refusal = get_refusal(cluster.commit_changes(vec![expired.clone()]));
    assert!(refusal.to_string().contains("expires_at_ms"), "{refusal}");
    assert_eq!(list_nodes_with(&cluster, &expired), []);
}

/// T3, T8: the other nodes cannot tell this from a corrupt node that shows an abandoned replacement.
#[test]
fn expired_replacement_spreads_from_the_only_node_that_has_it() {
    let (mut cluster, _) = start_nodes(5);
    let (informed, stolen) = (NodeId(1), NodeId(5));
    let state = cluster.get_cluster_state();
    let record = state.propose_incarnation(stolen, PublicKey([7; 32]), cluster.get_unix_ms());
    let replacement = cluster.approve_records(vec![record]);
    cluster.submit_changes(informed, std::slice::from_ref(&replacement));
    let others = list_ids(2..=4);
    others.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.crash_node(stolen);
    assert_eq!(list_nodes_with(&cluster, &replacement), [informed]);
    for node_id in list_ids(1..=4) {
        cluster.set_clock_skew(node_id, 30 * 86_400_000);
    }
    others.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(20 * SECOND);
    assert_eq!(list_nodes_with(&cluster, &replacement), list_ids(1..=4));
}

/// T12: nobody has checked that drain against this state.
#[test]
fn command_commits_no_superseded_change_that_only_its_own_state_has() {
    let (mut cluster, _) = start_nodes(6);
    let layout = cluster.get_cluster_state().propose_layout(&[], &[NodeId(6)]).unwrap();
    let drain = cluster.approve_records(vec![layout]);
    let mut submitter = cluster.create_submitter(vec![approve_enrollment(&cluster, 1)]);
    submitter.state.merge_changes(std::slice::from_ref(&drain));
    assert_eq!(cluster.run_submitter(&mut submitter, |_| false), Some(Ok(())));
    assert_eq!(list_nodes_with(&cluster, &drain), []);
}

/// T11
#[test]
fn vote_record_stays_on_its_node() {
    let (mut cluster, _) = start_nodes(5);
    let digest = cluster.get_cluster_state().get_digest();
    let change = approve_enrollment(&cluster, 1);
    lock_change(&mut cluster, &change, &[1, 2, 3]);
    let state = cluster.get_node(NodeId(1)).get_cluster_state();
    assert_eq!(state.get_digest(), digest);
    let page = state.read_log_page(&[], (ChangeCursor::FIRST, None), usize::MAX, |_| true);
    assert!(
        !page
            .changes
            .iter()
            .chain(&state.list_portable_changes())
            .any(SignedChange::is_vote_record)
    );
    let stored = cluster.get_disk(NodeId(1)).changes.clone();
    assert!(stored.iter().any(SignedChange::is_vote_record));
    cluster.submit_changes(NodeId(4), &stored);
    cluster.with_node(NodeId(4), |node| node.force_changes(&stored));
    assert_eq!(cluster.get_node(NodeId(4)).get_cluster_state().get_vote_record(), None);
}

/// T11: the disks of a retired layout can be anywhere.
#[test]
fn retired_layout_certifies_no_later_entry() {
    let (mut cluster, _) = start_nodes(6);
    let layout = cluster.get_cluster_state().get_voters().unwrap().layout;
    cluster.set_automatic_commits(true);
    cluster.change_layout(&[], &[NodeId(6)]);
    cluster.retire_old_layouts();
    let (state, change) = (cluster.get_cluster_state(), approve_enrollment(&cluster, 1));
    let (index, parents) = (state.get_next_log_index(), state.get_log_heads().clone());
    let changes = vec![change.compute_digest()];
    let mut entry = LogEntry { index, parents, layout, changes }.encode_entry();
    entry.add_submission(&cluster.get_operator_keys()[0], 1);
    let sign_vote =
        |node_id| entry.sign_vote(VotePhase::Commit, cluster.get_incarnation_key(node_id));
    entry.approvals = cluster.list_nodes().into_iter().map(sign_vote).collect();
    cluster.submit_changes(NodeId(1), &[change.clone(), entry]);
    assert_eq!(list_nodes_with(&cluster, &change), []);
}

/// T7, T13: earlier releases numbered each status with a step of 1.
#[test]
fn outranked_disabling_undoes_no_destruction() {
    let (mut cluster, key) = start_nodes(5);
    let approve_status = |cluster: &Cluster, sequence, status| {
        let record = KeyStatusRecord { key_id: key.record.key_id, sequence, status };
        cluster.approve_records(vec![Record::KeyStatus(record)])
    };
    let schedule = KeyStatus::PendingDestruction { not_before_ms: 0 };
    for (sequence, status) in [(5, KeyStatus::Enabled), (6, schedule), (7, KeyStatus::Destroyed)] {
        cluster.commit_changes(vec![approve_status(&cluster, sequence, status)]).unwrap();
    }
    cluster.commit_changes(vec![approve_status(&cluster, 4, KeyStatus::Disabled)]).unwrap();
    assert_eq!(
        cluster.get_cluster_state().get_key_status(&key.record.key_id),
        KeyStatus::Destroyed
    );
}

/// T12
#[test]
fn restriction_applies_and_spreads_without_a_quorum() {
    let (mut cluster, key) = start_nodes(5);
    let revocation = approve_revocation(&cluster);
    let result = cluster.finish_submitter(create_submitter(&cluster, &revocation, &[1]));
    assert!(matches!(result, Err(CommitError::NoQuorum { .. })));
    cluster.submit_changes(NodeId(1), std::slice::from_ref(&revocation));
    cluster.run_for(SECOND / 10);
    assert_revoked(&mut cluster, &key);
    cluster.commit_changes(Vec::new()).unwrap();
    assert!(cluster.get_cluster_state().is_committed(&revocation.compute_digest()));
}

/// T12: each case has fewer available voters than the quorum.
#[test]
fn replacement_recovers_its_shares_without_a_quorum() {
    type Case = (u32, u32, fn(&mut Cluster, NodeId));
    let cases: [Case; 3] = [
        (10, 2, |cluster, lost| {
            let placement = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
            let mut others = cluster.list_nodes();
            others.retain(|other| placement.find_cell(*other) != placement.find_cell(lost));
            others.into_iter().for_each(|node_id| cluster.crash_node(node_id));
        }),
        (12, 1, |cluster, lost| {
            let is_down = |node_id: &NodeId| node_id.0 % 3 == (lost.0 + 1) % 3;
            let holders =
                cluster.get_holders(*cluster.get_disk(lost).entries.keys().next().unwrap());
            let mut down: Vec<_> = cluster.list_nodes().into_iter().filter(is_down).collect();
            // The key keeps its helpers, but those cannot vote either.
            down.extract_if(.., |node_id| holders.contains(node_id))
                .for_each(|node_id| cluster.set_disk_full(node_id, true));
            down.into_iter().for_each(|node_id| cluster.crash_node(node_id));
        }),
        (5, 1, |cluster, lost| {
            cluster.crash_node(NodeId(lost.0 % 5 + 1));
            cluster.set_disk_full(NodeId((lost.0 + 1) % 5 + 1), true);
        }),
    ];
    for (node_count, cell_count, cause_faults) in cases {
        let options = ClusterOptions { node_count, cell_count, ..Default::default() };
        let (mut cluster, key) = start_voting_cluster(options);
        let (lost, key_id) = (key.record.holders[0], key.record.key_id);
        let shares = list_shares(&cluster, lost, key_id);
        cause_faults(&mut cluster, lost);
        cluster.destroy_node(lost);
        cluster.start_blank_node(lost);
        let approval = cluster.approve_records(vec![cluster.propose_approval(lost)]);
        let result = cluster.commit_changes(vec![approval.clone()]);
        assert!(matches!(result, Err(CommitError::NoQuorum { .. })), "{node_count}: {result:?}");
        submit_to_all(&mut cluster, &approval);
        cluster.wait_until("the share is back", |cluster| {
            list_shares(cluster, lost, key_id) == shares
        });
    }
}

/// T12: with one corrupt peer, retired operator keys could sign the same history.
#[test]
fn backup_from_before_the_uncommitted_replacements_of_its_peers_needs_its_cluster_file() {
    let (mut cluster, key) = start_nodes(6);
    let (restored, replaced) = (key.record.holders[0], &key.record.holders[1..]);
    let backup = cluster.snapshot_disk(restored);
    let mut approvals = Vec::new();
    for &node_id in replaced {
        cluster.destroy_node(node_id);
        cluster.start_blank_node(node_id);
        approvals.push(cluster.sign_records(vec![cluster.propose_approval(node_id)]));
        submit_to_all(&mut cluster, approvals.last().unwrap());
        cluster.run_for(5 * SECOND);
    }
    cluster.commit_changes(vec![approve_enrollment(&cluster, 1)]).unwrap();
    cluster.restore_disk(restored, &backup);
    cluster.run_for(20 * SECOND);
    let status = cluster.get_node(restored).get_status();
    assert!(!status.is_ready && !status.recovery.is_complete, "{status:?}");
    assert!(approvals.iter().all(|change| !list_nodes_with(&cluster, change).contains(&restored)));
    cluster.with_node(restored, |node| node.force_changes(&approvals));
    cluster.wait_until_ready();
    assert_converged(&mut cluster);
}

/// T12
#[test]
fn survivors_of_three_lost_disks_take_the_replacements_only_from_their_files() {
    let (mut cluster, _) = start_nodes(5);
    let lost = list_ids(3..=5);
    lost.iter().for_each(|node_id| cluster.destroy_node(*node_id));
    lost.iter().for_each(|node_id| cluster.start_blank_node(*node_id));
    cluster.run_for(SECOND);
    let change =
        cluster.sign_records(lost.iter().map(|id| cluster.propose_approval(*id)).collect());
    submit_to_all(&mut cluster, &change);
    cluster.run_for(10 * SECOND);
    assert_eq!(list_nodes_with(&cluster, &change), lost);
    for node_id in list_ids(1..=2) {
        cluster.with_node(node_id, |node| node.force_changes(std::slice::from_ref(&change)));
    }
    cluster.run_for(10 * SECOND);
    // The replacements complete the quorum that commits them.
    cluster.commit_changes(vec![approve_enrollment(&cluster, 1)]).unwrap();
    assert_converged(&mut cluster);
    assert_eq!(cluster.get_cluster_state().list_uncommitted_changes().count(), 0);
}

/// T12
#[test]
fn deferred_replacement_applies_once_a_second_peer_returns() {
    let (mut cluster, key) = start_nodes(5);
    let shares = list_shares(&cluster, NodeId(5), key.record.key_id);
    list_ids(3..=4).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.replace_node(NodeId(5));
    cluster.run_for(30 * SECOND);
    cluster.restart_node(NodeId(3));
    cluster.wait_until("the share is back", |cluster| {
        list_shares(cluster, NodeId(5), key.record.key_id) == shares
    });
}

/// T3, T12: the write of the approval fails, and the process ends before it repeats that write.
#[test]
#[should_panic(expected = "known issue: a node with a share defers its own approval")]
fn replacement_serves_after_a_restart_with_a_share_and_no_stored_approval() {
    let (mut cluster, key) = start_nodes(5);
    let node_id = NodeId(5);
    cluster.destroy_node(node_id);
    cluster.start_blank_node(node_id);
    cluster.run_for(SECOND);
    cluster.set_disk_step_time(node_id, SECOND / 10_000);
    cluster.set_disk_full(node_id, true);
    cluster.approve_node(node_id);
    cluster.run_for(SECOND / 2_000);
    cluster.set_disk_full(node_id, false);
    cluster.wait_until("the share is stored", |cluster| {
        cluster.get_stored_entry(node_id, key.record.key_id).is_some()
    });
    cluster.restart_node(node_id);
    let is_serving =
        |cluster: &Cluster| cluster.get_node(node_id).get_state() == NodeState::Serving;
    assert!(
        cluster.run_until(60 * SECOND, is_serving),
        "known issue: a node with a share defers its own approval: state {:?}",
        cluster.get_node(node_id).get_state()
    );
}

/// T8: `node approve` waits for a replacement by this time, however late its approval is delivered.
#[test]
fn node_reports_when_it_has_got_its_approval() {
    let (mut cluster, _) = start_nodes(5);
    cluster.crash_node(NodeId(5));
    cluster.start_blank_node(NodeId(5));
    let public_key = cluster.get_incarnation_key(NodeId(5)).get_public_key();
    let record = cluster.get_cluster_state().propose_incarnation(NodeId(5), public_key, 0);
    let approval = cluster.approve_records(vec![record]);
    cluster.run_for(30 * SECOND);
    submit_to_all(&mut cluster, &approval);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_recovery(&cluster, NodeId(5)).approval_ms.unwrap() / 1000, 30);
    cluster.crash_node(NodeId(5));
    cluster.restart_node(NodeId(5));
    cluster.run_for(SECOND);
    assert_eq!(get_recovery(&cluster, NodeId(5)).approval_ms, None);
}

/// P6: node 1 holds the messages of node 2, and no pull releases them.
#[test]
fn deferred_replacement_causes_no_continuous_pulls() {
    let (mut cluster, key) = start_nodes(5);
    list_ids(3..=5).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.run_for(SECOND);
    let record = cluster.get_cluster_state().propose_incarnation(NodeId(5), PublicKey([1; 32]), 0);
    let approval = cluster.approve_records(vec![record]);
    cluster.with_node(NodeId(2), |node| node.force_changes(std::slice::from_ref(&approval)));
    let requests = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Link(LinkMessage::SyncRequest(_))).then_some(())
    });
    let message = keymend_protocol::reconcile::ReconcileMessage::Changed(key.record.key_id);
    assert!(cluster.inject_message(NodeId(2), NodeId(1), message));
    cluster.run_for(5 * SECOND);
    assert_eq!(list_nodes_with(&cluster, &approval), [NodeId(2)]);
    let request_count = requests.borrow().len();
    assert!((1..20).contains(&request_count), "{request_count} requests");
}

/// T12: the last certificate needs a replacement that only the new operators have approved.
#[test]
fn returning_node_catches_up_through_a_rotation_and_a_later_pending_replacement() {
    let (mut cluster, _) = start_nodes(5);
    cluster.crash_node(NodeId(1));
    let rotation = cluster.propose_rotation();
    cluster.commit_rotation(&rotation, Vec::new()).unwrap();
    cluster.run_for(5 * SECOND);
    cluster.replace_node(NodeId(5));
    cluster.run_for(10 * SECOND);
    let change = approve_enrollment(&cluster, 1);
    cluster.finish_submitter(create_submitter(&cluster, &change, &[3, 4, 5])).unwrap();
    cluster.run_for(SECOND);
    cluster.restart_node(NodeId(1));
    assert_converged(&mut cluster);
}

/// Stops the nodes 4 and 5, and forces a change of `records` and a rotation that carries it on
/// `node_ids`, while those are partitioned from the others.
fn force_with_rotation(cluster: &mut Cluster, records: Vec<Record>, node_ids: &[NodeId]) {
    let (change, mut state) =
        (cluster.approve_records(records), cluster.get_cluster_state().clone());
    assert_eq!(state.merge_changes(std::slice::from_ref(&change)).refused, []);
    let keys = &cluster.get_operator_keys()[..2];
    let operators = OperatorSet::new(2, keys.iter().map(SigningKey::get_public_key)).unwrap();
    let rotation =
        state.sign_change(&state.propose_rotation(operators), keys, cluster.get_unix_ms());
    let changes = [change, rotation];
    list_ids(4..=5).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.partition_nodes(node_ids);
    cluster.run_for(10 * SECOND);
    for node_id in node_ids {
        cluster.with_node(*node_id, |node| node.force_changes(&changes));
    }
    cluster.run_for(SECOND);
    cluster.heal_partitions();
    cluster.run_for(30 * SECOND);
    assert_eq!(list_nodes_with(cluster, &changes[1]), node_ids);
    for node_id in cluster.list_running_nodes() {
        assert_eq!(cluster.get_node(node_id).get_status().state, NodeState::Serving);
    }
}

/// T12
#[test]
fn forced_rotation_with_a_replacement_on_three_nodes_stops_no_signing() {
    let (mut cluster, key) = start_nodes(5);
    let record = cluster.get_cluster_state().propose_incarnation(NodeId(5), PublicKey([1; 32]), 0);
    force_with_rotation(&mut cluster, vec![record], &list_ids(1..=3));
    cluster.sign_with_key(NodeId(1), &key).unwrap();
}

/// T12: the nodes 1 and 3 each have one peer with their operators, and one that offers the replacement.
#[test]
fn forced_rotation_with_a_replacement_on_one_node_stops_no_signing() {
    let (mut cluster, ed25519_key) = start_nodes(5);
    let ecdsa_key = cluster.create_key(Scheme::EcdsaSecp256k1);
    let record = cluster.get_cluster_state().propose_incarnation(NodeId(5), PublicKey([1; 32]), 0);
    force_with_rotation(&mut cluster, vec![record], &[NodeId(2)]);
    for node_id in list_ids(1..=3) {
        let state = cluster.get_node(node_id).get_cluster_state();
        let (incarnation, _) = state.get_current_incarnation(NodeId(5)).unwrap();
        assert_eq!(incarnation.number == 2, node_id == NodeId(2));
        cluster.sign_with_key(node_id, &ed25519_key).unwrap();
        cluster.sign_with_key(node_id, &ecdsa_key).unwrap();
    }
}

/// T12: node 1 admits neither change, whatever its peers vouch for.
#[test]
fn forced_rotation_with_a_node_addition_stops_no_signing() {
    let (mut cluster, key) = start_nodes(5);
    cluster.start_blank_node(NodeId(6));
    cluster.crash_node(NodeId(6));
    let state = cluster.get_cluster_state();
    let node = NodeRecord { node_id: NodeId(6), ..state.get_nodes()[&NodeId(3)].clone() };
    let records = vec![Record::Node(node.clone()), state.propose_layout(&[node], &[]).unwrap()];
    force_with_rotation(&mut cluster, records, &list_ids(2..=3));
    cluster.sign_with_key(NodeId(1), &key).unwrap();
}

/// T12: the entry's certificate needs a replacement, and the peers have other operators by now.
#[test]
fn returning_node_catches_up_through_a_pending_replacement_and_a_rotation() {
    let (mut cluster, _) = start_nodes(5);
    cluster.crash_node(NodeId(1));
    cluster.replace_node(NodeId(5));
    cluster.run_for(10 * SECOND);
    let rotation = cluster.propose_rotation();
    cluster.finish_submitter(create_submitter(&cluster, &rotation.change, &[3, 4, 5])).unwrap();
    cluster.restart_node(NodeId(1));
    assert_converged(&mut cluster);
}

/// T12
#[test]
fn node_that_missed_the_rotation_takes_no_approval_of_retired_operators() {
    let (mut cluster, _) = start_nodes(5);
    let (node_id, host_key) = (NodeId(1), SigningKey::generate(cluster.get_rng()));
    let state = cluster.get_cluster_state();
    let record = state.propose_incarnation(NodeId(2), host_key.get_public_key(), 0);
    let approval = cluster.approve_records(vec![record]);
    // One more outdated peer does not suffice.
    list_ids([1, 3]).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    let rotation = cluster.propose_rotation();
    cluster.commit_rotation(&rotation, Vec::new()).unwrap();
    cluster.partition_nodes(&list_ids([1, 3]));
    list_ids([1, 3]).into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.run_for(5 * SECOND);
    cluster.submit_changes(node_id, std::slice::from_ref(&approval));
    assert_eq!(list_nodes_with(&cluster, &approval), []);
}

/// T12
#[test]
fn forced_layout_on_a_minority_stops_no_signing_and_no_start() {
    let (mut cluster, key) = start_nodes(6);
    let state = cluster.get_cluster_state();
    let drain = cluster.approve_records(vec![state.propose_layout(&[], &[NodeId(6)]).unwrap()]);
    let unknown = KeyId([7; 40]);
    let holder = cluster.get_holders(unknown)[4];
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_node(holder).get_key_presence(&unknown), KeyPresence::Absent);
    cluster.with_node(NodeId(1), |node| node.force_changes(std::slice::from_ref(&drain)));
    cluster.run_for(5 * SECOND);
    // S7: that layout can have a key that the others have never seen.
    assert_eq!(cluster.get_node(holder).get_key_presence(&unknown), KeyPresence::Unknown);
    list_ids(2..=3).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.restart_node(NodeId(4));
    cluster.run_for(10 * SECOND);
    assert_eq!(list_nodes_with(&cluster, &drain), [NodeId(1)]);
    cluster.sign_with_key(NodeId(4), &key).unwrap();
}

/// T11: those nodes are a majority of the new layout.
#[test]
fn isolated_minority_cannot_drain_the_other_nodes() {
    let (mut cluster, _) = start_nodes(12);
    let side = list_ids(1..=5);
    cluster.partition_nodes(&side);
    let layout = cluster.get_cluster_state().propose_layout(&[], &list_ids(6..=12)).unwrap();
    let drain = cluster.approve_records(vec![layout]);
    let result = cluster.finish_submitter(create_submitter(&cluster, &drain, &[1, 2, 3, 4, 5]));
    assert!(matches!(result, Err(CommitError::NoQuorum { quorum: 8, .. })), "{result:?}");
    submit_to_all(&mut cluster, &drain);
    assert_eq!(list_nodes_with(&cluster, &drain), []);
}

/// T11: among 7 nodes in 4 zones, two quorums share 3.
#[test]
fn restored_voter_completes_no_outdated_quorum() {
    let options = ClusterOptions { node_count: 7, zone_count: 4, ..Default::default() };
    let (mut cluster, _) = start_voting_cluster(options);
    let (backup, outdated) =
        (cluster.snapshot_disk(NodeId(4)), cluster.get_cluster_state().clone());
    list_ids(1..=3).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    let result = cluster.commit_changes(vec![approve_enrollment(&cluster, 1)]);
    assert!(matches!(result, Err(CommitError::NoQuorum { .. })));
    cluster.restart_node(NodeId(3));
    cluster.run_for(5 * SECOND);
    cluster.commit_changes(vec![approve_enrollment(&cluster, 1)]).unwrap();
    cluster.run_for(SECOND);
    list_ids([3, 5, 6, 7]).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.restore_disk(NodeId(4), &backup);
    list_ids(1..=2).into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.restart_node(NodeId(3));
    cluster.run_for(5 * SECOND);
    let mut submitter = cluster.create_submitter(vec![approve_enrollment(&cluster, 2)]);
    submitter.state = outdated;
    assert!(matches!(cluster.finish_submitter(submitter), Err(CommitError::NoQuorum { .. })));
}

/// T13
#[test]
fn outranked_restriction_is_in_force_until_a_change_that_knows_it() {
    let (mut cluster, key) = start_nodes(5);
    let client = cluster.get_client_key().get_public_key();
    let outdated =
        [approve_revocation(&cluster), approve_key_status(&cluster, &key, KeyStatus::Disabled)];
    cluster.run_for(SECOND);
    for is_granted in [false, true] {
        let status = if is_granted { KeyStatus::Enabled } else { KeyStatus::Disabled };
        let changes = vec![
            approve_client(&cluster, client, is_granted),
            approve_key_status(&cluster, &key, status),
        ];
        cluster.commit_changes(changes).unwrap();
    }
    cluster.sign_with_key(NodeId(1), &key).unwrap();
    let unaware = vec![approve_client(&cluster, client, true)];
    cluster.submit_changes(NodeId(1), &outdated);
    cluster.run_for(SECOND / 10);
    assert_revoked(&mut cluster, &key);
    cluster.commit_changes(unaware).unwrap();
    let rotation = cluster.propose_rotation();
    cluster.commit_rotation(&rotation, Vec::new()).unwrap();
    cluster.replace_node(NodeId(5));
    cluster.restart_node(NodeId(4));
    assert_converged(&mut cluster);
    assert_revoked(&mut cluster, &key);
    cluster.commit_changes(vec![approve_client(&cluster, client, true)]).unwrap();
    assert_eq!(
        get_error_code(cluster.sign_with_key(NodeId(5), &key)),
        Some(ErrorCode::KeyDisabled)
    );
    cluster.commit_changes(vec![approve_key_status(&cluster, &key, KeyStatus::Enabled)]).unwrap();
    cluster.sign_with_key(NodeId(5), &key).unwrap();
}

/// T14
#[test]
fn rotation_that_a_drain_has_passed_is_refused_and_a_second_one_commits() {
    let (mut cluster, _) = start_nodes(6);
    let first = cluster.propose_rotation();
    let layout = cluster.get_cluster_state().propose_layout(&[], &[NodeId(6)]).unwrap();
    let drain = cluster.approve_records(vec![layout]);
    cluster.commit_changes(vec![drain.clone()]).unwrap();
    let result = cluster.commit_rotation(&first, Vec::new());
    assert_refused_change(result, ChangeError::Omission(drain.compute_digest()));
    let second = cluster.propose_rotation();
    cluster.commit_rotation(&second, Vec::new()).unwrap();
    assert_converged(&mut cluster);
    assert_eq!(list_nodes_with(&cluster, &drain), cluster.list_nodes());
}

/// T14
#[test]
fn rotation_commits_with_adoptions_of_the_changes_that_have_passed_it() {
    let (mut cluster, _) = start_nodes(5);
    cluster.crash_node(NodeId(5));
    let (rotation, enrollment) = (cluster.propose_rotation(), approve_enrollment(&cluster, 1));
    cluster.commit_changes(vec![enrollment.clone()]).unwrap();
    let mut rotated = cluster.get_cluster_state().clone();
    rotated.merge_changes(std::slice::from_ref(&rotation.change));
    let adoption = rotated.propose_records(enrollment.propose_adoption().unwrap());
    let adoption = rotated.sign_change(&adoption, &rotation.keys, cluster.get_unix_ms());
    cluster.commit_rotation(&rotation, vec![adoption]).unwrap();
    cluster.restart_node(NodeId(5));
    assert_converged(&mut cluster);
    assert_eq!(list_omission_counts(&cluster), [0; 5]);
    let state = cluster.get_node(NodeId(5)).get_cluster_state();
    assert!(state.get_clients()[&PublicKey([1; 32])].is_active(0));
}

/// T14: 3 of 5 nodes have the revocation, and the submitter hides it.
#[test]
fn voters_refuse_a_rotation_that_omits_their_pending_revocation() {
    let (mut cluster, key) = start_nodes(5);
    let (rotation, revocation) = (cluster.propose_rotation(), approve_revocation(&cluster));
    let mut submitter = cluster.create_submitter(vec![rotation.change.clone()]);
    let request = run_until_phase(&mut cluster, &mut submitter, VotePhase::Prepare);
    submit_to_all(&mut cluster, &revocation);
    let change = revocation.compute_digest();
    let expected = VoteResponse::Refusal(VoteRefusal::UnlistedChange { change });
    assert_eq!(cluster.request_vote(NodeId(1), request).err(), Some(expected));
    assert_refused_change(cluster.finish_submitter(submitter), ChangeError::Omission(change));
    assert_revoked(&mut cluster, &key);
}

/// T14: two nodes that missed the change start beside a replacement, later without the other two.
#[test]
fn committed_restriction_reaches_nodes_that_start_beside_a_replacement_after_a_rotation() {
    for is_freeze in [false, true] {
        let (mut cluster, key) = start_nodes(5);
        let outdated = cluster.propose_rotation();
        list_ids(4..=5).into_iter().for_each(|node_id| cluster.crash_node(node_id));
        let restriction = if is_freeze {
            sign_freezes(&cluster, 0, 1).remove(0)
        } else {
            approve_revocation(&cluster)
        };
        cluster.commit_changes(vec![restriction]).unwrap();
        assert_eq!(cluster.commit_rotation(&outdated, Vec::new()).is_ok(), is_freeze);
        if !is_freeze {
            let rotation = cluster.propose_rotation();
            cluster.commit_rotation(&rotation, Vec::new()).unwrap();
        }
        cluster.replace_node(NodeId(3));
        list_ids(4..=5).into_iter().for_each(|node_id| cluster.restart_node(node_id));
        cluster.run_for(10 * SECOND);
        cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
        list_ids(3..=5).into_iter().for_each(|node_id| cluster.restart_node(node_id));
        cluster.run_for(15 * SECOND);
        let count_freezes = |id| cluster.get_node(NodeId(id)).get_status().freeze_count;
        assert_eq!([3, 4, 5].map(count_freezes), [usize::from(is_freeze); 3]);
        if !is_freeze {
            assert_revoked(&mut cluster, &key);
        }
    }
}

/// T7, T9, T14: the restrictions arrive between the rotation's two phases.
#[test]
fn restrictions_that_a_rotation_overtakes_stay_in_force_and_spread_through_an_entry() {
    let (mut cluster, key) = start_nodes(5);
    let key_id = key.record.key_id;
    let schedule = KeyStatus::PendingDestruction { not_before_ms: cluster.get_unix_ms() + 20_000 };
    cluster.commit_changes(vec![approve_key_status(&cluster, &key, schedule)]).unwrap();
    let disabling = approve_key_status(&cluster, &key, KeyStatus::Disabled);
    cluster.commit_changes(vec![cluster.propose_destruction(key_id)]).unwrap();
    let (rotation, freeze) = (cluster.propose_rotation(), sign_freezes(&cluster, 0, 1).remove(0));
    let mut submitter = cluster.create_submitter(vec![rotation.change.clone()]);
    run_until_phase(&mut cluster, &mut submitter, VotePhase::Commit);
    [&disabling, &freeze].into_iter().for_each(|change| submit_to_all(&mut cluster, change));
    cluster.finish_submitter(submitter).unwrap();
    cluster.set_operator_keys(&rotation);
    assert_eq!(list_omission_counts(&cluster), [2; 5]);
    let mut submitter = cluster.create_submitter(Vec::new());
    submitter.state.add_omissions([&disabling, &freeze]);
    cluster.finish_submitter(submitter).unwrap();
    cluster.replace_node(NodeId(5));
    cluster.run_for(60 * SECOND);
    assert_eq!(list_omission_counts(&cluster), [2; 5]);
    for node_id in cluster.list_nodes() {
        assert_eq!(cluster.get_node(node_id).get_status().freeze_count, 1);
        assert_eq!(list_shares(&cluster, node_id, key_id).len(), 1);
    }
}

/// T6: an earlier release has left that layout omitted on a quorum.
#[test]
fn entry_spreads_an_omitted_layout_that_a_quorum_of_voters_has() {
    let (mut cluster, ..) = start_with_key(6);
    cluster.crash_node(NodeId(1));
    let rotation = cluster.propose_rotation();
    cluster.change_layout(&[], &[NodeId(6)]);
    cluster.publish_rotation(rotation);
    cluster.commit_changes(Vec::new()).unwrap();
    cluster.restart_node(NodeId(1));
    assert_converged(&mut cluster);
    assert_eq!(list_omission_counts(&cluster), [1; 6]);
}

/// T11: the second submitter has never seen that freeze.
#[test]
fn next_submitter_finishes_a_lock_with_an_omitted_freeze() {
    let (mut cluster, _) = start_nodes(5);
    let (freeze, rotation) = (sign_freezes(&cluster, 0, 1).remove(0), cluster.propose_rotation());
    cluster.commit_rotation(&rotation, Vec::new()).unwrap();
    let mut submitter = cluster.create_submitter(Vec::new());
    submitter.state.add_omissions([&freeze]);
    cluster.run_submitter(&mut submitter, |step| matches!(step, CommitStep::Deliver(_)));
    cluster.commit_changes(vec![approve_enrollment(&cluster, 1)]).unwrap();
    assert_eq!(list_omission_counts(&cluster), [1; 5]);
}

/// T14: one current operator and retired keys must not fence a node.
#[test]
fn entry_lists_no_omitted_change_that_affects_nodes() {
    let (mut cluster, _) = start_nodes(5);
    let record = cluster.get_cluster_state().propose_incarnation(NodeId(2), PublicKey([1; 32]), 0);
    let (forgery, rotation) = (cluster.approve_records(vec![record]), cluster.propose_rotation());
    cluster.commit_rotation(&rotation, Vec::new()).unwrap();
    let mut submitter = cluster.create_submitter(vec![forgery.clone()]);
    submitter.state.add_omissions([&forgery]);
    assert!(matches!(
        get_refusal(cluster.finish_submitter(submitter)),
        VoteRefusal::InvalidChange { .. }
    ));
    assert_eq!(list_omission_counts(&cluster), [0; 5]);
}

/// T14: with one zone down, every other voter is needed.
#[test]
fn stolen_key_cannot_prevent_its_removal() {
    let (mut cluster, _) = start_nodes(6);
    list_ids([3, 6]).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    let (thief, rotation) =
        (cluster.get_operator_keys()[2].clone(), cluster.propose_partial_rotation(2));
    let mut freezes = sign_freezes(&cluster, 2, 200).into_iter();
    let mut submitter = cluster.create_submitter(vec![rotation.change.clone()]);
    let result = loop {
        if let Some(result) = submitter.advance(&mut cluster) {
            break result;
        }
        // Between any two requests of the operator, the thief freezes and commits.
        cluster.run_for(SECOND / 100);
        let freeze = freezes.next().expect("the rotation ends first");
        submit_to_all(&mut cluster, &freeze);
        let mut attack = cluster.create_submitter_with_key(vec![freeze], thief.clone());
        cluster.run_submitter(&mut attack, |step| matches!(step, CommitStep::Retry(_)));
    };
    result.unwrap();
    assert_converged(&mut cluster);
    assert!(
        !cluster.get_cluster_state().get_operators().get_keys().contains(&thief.get_public_key())
    );
}

/// T9, T14: a corrupt node has given the submitter more freezes than the voters accept.
#[test]
fn freezes_beyond_the_limit_block_no_rotation() {
    let (mut cluster, _) = start_nodes(5);
    let rotation = cluster.propose_partial_rotation(2);
    let mut freezes = sign_freezes(&cluster, 2, 5 * 256 + 100);
    let refused = freezes.split_off(5 * 256);
    for (node_id, chunk) in cluster.list_nodes().into_iter().zip(freezes.chunks(256)) {
        cluster.submit_changes(node_id, chunk);
    }
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_node(NodeId(1)).get_status().freeze_count, 5 * 256);
    let mut submitter = cluster.create_submitter(vec![rotation.change]);
    submitter.state.merge_changes(&refused);
    assert_eq!(cluster.run_submitter(&mut submitter, |_| false), Some(Ok(())));
}

/// Lets the corrupt node 3 certify `first` with nodes 1 and 2, and `second` with nodes 4 and 5.
fn fork_log(cluster: &mut Cluster, first: &SignedChange, second: &SignedChange) {
    cluster.crash_node(NodeId(3));
    cluster.partition_nodes(&list_ids(1..=2));
    for (change, reachable) in [(first, [1, 2, 3]), (second, [3, 4, 5])] {
        let mut submitter = create_submitter(cluster, change, &reachable);
        submitter.corrupt_voters = vec![NodeId(3)];
        assert_eq!(cluster.run_submitter(&mut submitter, |_| false), Some(Ok(())));
    }
    cluster.heal_partitions();
    assert_converged(cluster);
    assert!(cluster.list_alarms(NodeId(1)).contains(&&Alarm::LogFork { index: 1 }));
}

/// T11
#[test]
fn fork_with_a_rotation_stops_no_signing_and_the_next_entry_joins_it() {
    let (mut cluster, key) = start_nodes(5);
    let (rotation, enrollment) = (cluster.propose_rotation(), approve_enrollment(&cluster, 1));
    fork_log(&mut cluster, &rotation.change, &enrollment);
    cluster.set_operator_keys(&rotation);
    assert_eq!(list_omission_counts(&cluster), [1; 4]);
    for node_id in cluster.list_running_nodes() {
        cluster.sign_with_key(node_id, &key).unwrap();
    }
    let adoption = cluster.approve_records(enrollment.propose_adoption().unwrap());
    cluster.commit_changes(vec![adoption]).unwrap();
    cluster.restart_node(NodeId(3));
    assert_converged(&mut cluster);
    assert_eq!(cluster.get_cluster_state().get_log_heads().len(), 1);
    assert_eq!(list_omission_counts(&cluster), [0; 5]);
}

/// T14: no client could verify the keys of a lifted layout, so their listings would fail.
#[test]
fn omitted_layout_cannot_be_lifted() {
    let (mut cluster, _) = start_nodes(5);
    let mut layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    layout.number += 1;
    let (change, rotation) =
        (cluster.approve_records(vec![Record::Layout(layout)]), cluster.propose_rotation());
    fork_log(&mut cluster, &rotation.change, &change);
    cluster.set_operator_keys(&rotation);
    let result = cluster.commit_changes(vec![cluster.approve_records(vec![change.propose_lift()])]);
    assert_refused_change(result, ChangeError::LiftedLayout);
    cluster
        .commit_changes(vec![cluster.approve_records(change.propose_adoption().unwrap())])
        .unwrap();
    assert_eq!(list_omission_counts(&cluster), [0; 4]);
}

/// T12: the history has a rotation, an adoption and a lift, and node 5 lacks all of it.
#[test]
fn first_commit_lists_the_history_of_an_earlier_release() {
    let (mut cluster, key, ..) = start_with_key(5);
    cluster.crash_node(NodeId(5));
    for resolve in [Cluster::adopt_omitted_changes, Cluster::lift_omitted_changes] {
        let rotation = cluster.propose_rotation();
        cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(7)]);
        cluster.publish_rotation(rotation);
        resolve(&mut cluster);
    }
    cluster.commit_changes(Vec::new()).unwrap();
    assert_eq!(cluster.get_cluster_state().get_next_log_index(), 1);
    cluster.restart_node(NodeId(5));
    assert_converged(&mut cluster);
    let change = approve_enrollment(&cluster, 1);
    submit_to_all(&mut cluster, &change);
    assert_eq!(list_nodes_with(&cluster, &change), []);
    cluster.sign_with_key(NodeId(5), &key).unwrap();
}

/// T3: only the newest entry and those with layouts, approvals of nodes or rotations keep their certificates.
#[test]
fn node_receives_only_the_entries_that_it_lacks_in_pages() {
    let limits = keymend_protocol::Limits { state_page_bytes: 4096, ..Default::default() };
    let (mut cluster, _) = start_voting_cluster(ClusterOptions { limits, ..Default::default() });
    let commit_enrollments = |cluster: &mut Cluster, bytes: std::ops::Range<u8>| {
        bytes.for_each(|byte| {
            cluster.commit_changes(vec![approve_enrollment(cluster, byte)]).unwrap()
        })
    };
    commit_enrollments(&mut cluster, 0..30);
    cluster.run_for(SECOND);
    cluster.crash_node(NodeId(1));
    let known = cluster.list_changes();
    cluster.destroy_node(NodeId(5));
    cluster.start_blank_node(NodeId(5));
    let approval = cluster.approve_records(vec![cluster.propose_approval(NodeId(5))]);
    cluster.commit_changes(vec![approval]).unwrap();
    cluster.run_for(5 * SECOND);
    commit_enrollments(&mut cluster, 30..60);
    let entries = cluster.get_cluster_state().list_log_changes();
    // Those of entry 0, of the replacement and its parent (P10), and of the head.
    assert_eq!(entries.filter(|entry| !entry.approvals.is_empty()).count(), 4);
    let pages = record_messages(&mut cluster, |_, recipient, message| match message {
        Message::Link(LinkMessage::Changes { changes, .. }) if recipient == NodeId(1) => {
            Some(changes.clone())
        }
        _ => None,
    });
    cluster.restart_node(NodeId(1));
    assert_converged(&mut cluster);
    let received = pages.borrow().concat();
    assert!(received.len() >= 62 && pages.borrow().iter().all(|page| page.len() < 20));
    assert!(received.iter().all(|change| known.iter().all(|other| other.body != change.body)));
}
