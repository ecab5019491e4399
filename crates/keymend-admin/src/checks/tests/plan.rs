//! Tables of what [`plan_change`] accepts and refuses.

use std::sync::Arc;

use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_types::cluster::{Annotation, Freeze, FreezeTarget, KeyRisk, KeyStatus, Layout};

use super::*;
use crate::cluster_status::WaitingHost;
use crate::risk::ShareRisk;
use crate::{MissingKnowledge, get_unix_time_ms};

const KEY_ID: KeyId = KeyId([7; 40]);
const HOUR_MS: u64 = 3_600_000;

/// Five healthy nodes, of which some can fall silent.
struct Fixture {
    operators: Operators,
    silent_count: usize,
    overrides: Overrides,
    now_ms: u64,
}

impl Fixture {
    fn new() -> Self {
        let operators = Operators::generate_with_nodes(5, 5);
        let mut fixture = Self {
            operators,
            silent_count: 0,
            overrides: Overrides::default(),
            now_ms: get_unix_time_ms(),
        };
        let public_keys: Vec<_> = (1..=5).map(|id| (NodeId(id), generate_key())).collect();
        fixture.operators.approve_incarnations(&public_keys).unwrap();
        fixture
    }

    fn get_state(&self) -> ClusterState {
        self.operators.get_state().clone()
    }

    fn build_snapshot(&self) -> ClusterSnapshot {
        let mut cluster_status = build_cluster_status(&self.get_state());
        for _ in 0..self.silent_count {
            let (node_id, _) = cluster_status.statuses.pop_first().unwrap();
            cluster_status.errors.insert(node_id, "silent".into());
        }
        ClusterSnapshot::new(self.get_state().into(), Some(Arc::new(cluster_status)))
    }

    /// Plans a proposal of `records` that expires in an hour.
    fn plan_with(
        &self,
        snapshot: &ClusterSnapshot,
        records: &[Record],
    ) -> Result<CheckedChange, Refusal> {
        let change = snapshot.state.propose_records(records.to_vec());
        let signed = snapshot.state.create_proposal(&change, get_unix_time_ms() + HOUR_MS);
        plan_change(snapshot, &signed, self.overrides, self.now_ms)
    }

    fn plan_records(&self, records: &[Record]) -> Result<CheckedChange, Refusal> {
        self.plan_with(&self.build_snapshot(), records)
    }

    fn apply_record(&mut self, record: Record) {
        self.operators.sign_records(vec![record]).unwrap();
    }
}

fn generate_key() -> PublicKey {
    SigningKey::generate(&mut rand::rng()).get_public_key()
}

macro_rules! assert_refused {
    ($result:expr, $pattern:pat) => {{
        let result = $result;
        assert!(matches!(result, Err($pattern)), "{result:?}");
    }};
}

/// T8
#[test]
fn fencing_needs_an_assessment_within_the_accepted_risk() {
    let mut fixture = Fixture::new();
    (fixture.silent_count, fixture.overrides.skip_host_check) = (1, true);
    let approval = fixture.get_state().propose_incarnation(NodeId(1), generate_key(), 0);
    let build_risk = |lost_key_count| KeyRisk { lost_key_count, ..KeyRisk::default() };
    let (limited, unlimited) =
        (Record::AcceptKeyRisk(build_risk(2)), Record::AcceptKeyLoss(NodeId(1)));
    for (lost_key_count, acceptance, expected_risk_count) in [
        (Some(0), None, Some(0)),
        (Some(1), None, None),
        (None, None, None),
        (Some(2), Some(&limited), Some(1)),
        (Some(3), Some(&limited), None),
        (None, Some(&limited), None),
        (None, Some(&unlimited), Some(1)),
        (Some(1), Some(&Record::AcceptKeyLoss(NodeId(2))), None),
    ] {
        let mut snapshot = fixture.build_snapshot();
        snapshot.share_risks.extend(lost_key_count.map(|count| {
            let risk = ShareRisk { summary: build_risk(count), ..ShareRisk::default() };
            ([NodeId(1)].into(), Ok(risk))
        }));
        let records: Vec<_> = [&approval].into_iter().chain(acceptance).cloned().collect();
        let actual = match fixture.plan_with(&snapshot, &records) {
            Ok(checked) => Some(checked.accepted_risks.len()),
            Err(Refusal::KeyLoss { .. }) => None,
            Err(refusal) => panic!("{refusal}"),
        };
        assert_eq!(actual, expected_risk_count, "{lost_key_count:?}, {acceptance:?}");
    }
}

/// T1
#[test]
fn replacement_needs_a_silent_node_and_a_matching_host() {
    let (mut fixture, public_key) = (Fixture::new(), generate_key());
    let records = [fixture.get_state().propose_incarnation(NodeId(1), public_key, 0)];
    assert_refused!(fixture.plan_records(&records), Refusal::RunningNode { .. });
    fixture.silent_count = 1;
    let plan_with_host = |host: Option<(u32, PublicKey)>| {
        let mut snapshot = fixture.build_snapshot();
        snapshot.share_risks.insert([NodeId(1)].into(), Ok(ShareRisk::default()));
        let host = host.map(|(id, public_key)| WaitingHost { node_id: NodeId(id), public_key });
        snapshot.waiting_hosts.extend(host.map(|host| (String::new(), host)));
        fixture.plan_with(&snapshot, &records)
    };
    assert_refused!(plan_with_host(None), Refusal::AbsentHost { .. });
    assert_refused!(
        plan_with_host(Some((2, public_key))),
        Refusal::ContradictingHost { has_same_key: true, .. }
    );
    assert_refused!(
        plan_with_host(Some((1, generate_key()))),
        Refusal::ContradictingHost { has_same_key: false, .. }
    );
    plan_with_host(Some((1, public_key))).unwrap();
}

/// P10
#[test]
fn minority_restricts_and_permits_nothing_again() {
    let mut fixture = Fixture::new();
    fixture.apply_record(fixture.get_state().propose_key_status(KEY_ID, KeyStatus::Disabled));
    let state = fixture.get_state();
    let client = state.get_clients().values().next().unwrap();
    let propose_grants = |count: usize| {
        [state.propose_client(
            client.public_key,
            client.name.clone(),
            client.grants[..count].to_vec(),
        )]
    };
    let enabling = [state.propose_key_status(KEY_ID, KeyStatus::Enabled)];
    fixture.silent_count = 2;
    fixture.plan_records(&propose_grants(1)).unwrap();
    fixture.plan_records(&enabling).unwrap();
    fixture.silent_count = 3;
    assert_refused!(
        fixture.plan_records(&propose_grants(1)),
        Refusal::NoMajority { missing: MissingKnowledge::ClientRestriction, .. }
    );
    assert_refused!(
        fixture.plan_records(&enabling),
        Refusal::NoMajority { missing: MissingKnowledge::KeyRestriction, .. }
    );
    fixture.plan_records(&propose_grants(0)).unwrap();
}

/// T7, T10
#[test]
fn destruction_follows_a_timely_schedule_and_its_waiting_period() {
    let mut fixture = Fixture::new();
    let propose_status =
        |fixture: &Fixture, status| [fixture.get_state().propose_key_status(KEY_ID, status)];
    let build_schedule = |not_before_ms| KeyStatus::PendingDestruction { not_before_ms };
    let (now_ms, destruction) = (fixture.now_ms, propose_status(&fixture, KeyStatus::Destroyed));
    assert_refused!(fixture.plan_records(&destruction), Refusal::UnscheduledDestruction { .. });
    let plan_schedule = |not_before_ms, node_time_ms| {
        let snapshot = ClusterSnapshot { node_time_ms, ..fixture.build_snapshot() };
        fixture.plan_with(&snapshot, &propose_status(&fixture, build_schedule(not_before_ms)))
    };
    assert_refused!(plan_schedule(now_ms, Some(now_ms)), Refusal::EarlySchedule { .. });
    assert_refused!(plan_schedule(now_ms + 2 * HOUR_MS, None), Refusal::UnknownNodeTime);
    assert_refused!(
        plan_schedule(now_ms + 2 * HOUR_MS, Some(now_ms + 2 * HOUR_MS)),
        Refusal::ExpiredSchedule { .. }
    );
    plan_schedule(now_ms + 2 * HOUR_MS, Some(now_ms)).unwrap();
    let [schedule] = propose_status(&fixture, build_schedule(now_ms + 1));
    fixture.apply_record(schedule);
    assert_refused!(fixture.plan_records(&destruction), Refusal::StaleProposal { .. });
    let destruction = propose_status(&fixture, KeyStatus::Destroyed);
    assert_refused!(fixture.plan_records(&destruction), Refusal::EarlyDestruction { .. });
    fixture.now_ms += 1;
    fixture.plan_records(&destruction).unwrap();
    fixture.now_ms += 2 * HOUR_MS;
    assert_refused!(fixture.plan_records(&destruction), Refusal::Expired { .. });
}

/// P10
#[test]
fn later_freeze_or_policy_outdates_the_expected_restrictions() {
    let fixture = Fixture::new();
    let state = fixture.get_state();
    let (operators, target) = (state.get_operators().clone(), FreezeTarget::Key(KEY_ID));
    let operator = *operators.get_keys().first().unwrap();
    for restriction in [
        Record::Freeze(Freeze { target, operator, frozen_at_ms: 0, reason: String::new() }),
        state.propose_policy(PolicyScope::Key(KEY_ID), Some(operators)),
    ] {
        let mut fixture = Fixture::new();
        let hash = fixture.get_state().hash_restrictions();
        let records = [Record::Annotation(Annotation::ExpectedRestrictions(hash))];
        fixture.apply_record(state.propose_move_rate(1));
        fixture.plan_records(&records).unwrap();
        // A quorum may put a freeze among other records.
        fixture.operators.sign_records(vec![restriction, state.propose_move_rate(2)]).unwrap();
        assert_refused!(fixture.plan_records(&records), Refusal::ChangedRestrictions);
    }
}

/// X3: no reachable node has the omitted layout 2. Retired keys have forged the highest number.
#[test]
fn restore_ranks_above_a_lifted_layout_after_a_gap() {
    let mut fixture = Fixture::new();
    for number in [3, u32::MAX] {
        let state = fixture.get_state();
        let layout = Layout { number, ..state.get_newest_layout().unwrap().get_layout().clone() };
        let omitted =
            state.create_proposal(&state.propose_records(vec![Record::Layout(layout)]), 0);
        fixture.apply_record(omitted.propose_lift());
        assert_eq!(fixture.get_state().compute_restore_layout_number(), 4);
    }
}
