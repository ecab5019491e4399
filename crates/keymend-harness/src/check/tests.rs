//! Each check passes a correct record and fails a falsified one.

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::KeyState;
use keymend_protocol::key::Stage;

use super::Rule::*;
use super::check_run;
use super::fixture::{build_image, build_key, build_run, commit_polynomial, sign_with_ed25519};
use crate::algebra::is_valid_signature;
use crate::derivation::DerivationPath;
use crate::events::{EventKind, ExecutedFault, LoggedAlarm};
use crate::history::{Item, Message, Outcome};
use crate::scenario::Operation::{CreateKey, GetKey, RefreshKey, Sign};
use crate::scenario::{Action, Fault, RecoveryTrigger};

#[test]
fn rejects_invalid_signatures_and_reused_nonces() {
    let mut run = build_run();
    let outcome = run.add_signature([0.0, 1.0]).outcome.clone();
    run.add_signature([1.0, 2.0]);
    run.history.requests.push(run.history.requests[0].clone());
    assert_eq!(run.list_violated_rules(), [], "the same message may have the same signature");
    run.history.requests[1].items[0].key = Some(1);
    assert_eq!(run.list_violated_rules(), [InvalidSignature]);
    run.add_signature([2.0, 3.0]).outcome = outcome;
    assert_eq!(run.list_violated_rules(), [InvalidSignature, NonceReused]);

    let message = Message { seed: 1, length: 100 };
    let (public_key, signature) = sign_with_ed25519(message);
    assert!(is_valid_signature(
        Scheme::Ed25519,
        &public_key,
        &message.generate_bytes(),
        &signature
    ));
    assert!(!is_valid_signature(Scheme::Ed25519, &public_key, b"other", &signature));
}

#[test]
fn rejects_a_signature_that_ignores_the_derivation_path() {
    let mut run = build_run();
    run.add_signature([0.0, 1.0]).path = Some(DerivationPath([1, 2]));
    assert_eq!(run.list_violated_rules(), [InvalidSignature]);
}

#[test]
fn counts_neither_late_nor_failed_signatures_as_timely() {
    let mut run = build_run();
    run.add_signature([1000.0, 1001.0]);
    run.add_signature([1000.0, 3000.0]);
    run.add_failure(Sign, 2000.0);
    run.history.requests.iter_mut().for_each(|request| request.is_best_effort = true);
    for (min_count, expected) in [(1.0, &[][..]), (1.1, &[TooFewTimelySignatures])] {
        run.scenario.expect.min_timely_signature_rate = Some(min_count / run.scenario.duration_s);
        assert_eq!(run.list_violated_rules(), expected);
    }
}

#[test]
fn exempts_only_errors_and_latency_of_best_effort_requests_and_checks_their_rate() {
    let mut run = build_run();
    for (start_s, end_s) in [(6, 7), (1, 4), (2, 3)] {
        let text =
            format!("operation='sign'\nrate=1\nbest_effort=true\nstart_s={start_s}\nend_s={end_s}");
        run.scenario.streams.push(toml::from_str(&text).unwrap());
    }
    run.add_signature([1000.0, 1001.0]);
    run.add_signature([1000.0, 3000.0]);
    run.add_failure(Sign, 2000.0);
    run.history.requests[1..].iter_mut().for_each(|request| request.is_best_effort = true);
    run.scenario.expect.min_best_effort_rate = Some(0.25);
    assert_eq!(run.list_violated_rules(), []);
    run.scenario.expect.min_best_effort_rate = Some(0.26);
    run.history.requests[1].items[0].key = Some(1);
    run.history.requests[2].items[0].outcome = Outcome::Hung;
    assert_eq!(run.list_violated_rules(), [InvalidSignature, RequestHung, BestEffortTooSlow]);
}

#[test]
fn exempts_a_failure_only_without_three_live_holders() {
    for operation in [Sign, GetKey] {
        let mut run = build_run();
        run.add_failure(operation, 2500.0);
        run.add_event(1, 1000.0, EventKind::Paused);
        run.add_event(2, 1000.0, EventKind::Partitioned);
        run.add_event(6, 1000.0, EventKind::Paused);
        assert_eq!(run.list_violated_rules(), [RequestFailed]);
        run.add_event(3, 1000.0, EventKind::Paused);
        run.add_event(3, 1600.0, EventKind::Resumed);
        assert_eq!(run.list_violated_rules(), []);
        run.add_request(operation, [1000.0, 9000.0], Outcome::Hung);
        run.add_failure(operation, 2601.0);
        assert_eq!(run.list_violated_rules(), [RequestHung, RequestFailed]);
    }
}

#[test]
fn exempts_a_late_or_failed_request_only_if_three_holders_are_degraded() {
    let mut run = build_run();
    run.add_failure(Sign, 2500.0);
    run.add_signature([2000.0, 2400.0]);
    for node in [1, 2, 6] {
        run.add_event(node, 1000.0, EventKind::Degraded);
    }
    assert_eq!(run.list_violated_rules(), [RequestFailed, LatencyExceeded]);
    run.add_event(3, 1000.0, EventKind::Degraded);
    run.add_event(3, 1600.0, EventKind::Healed);
    assert_eq!(run.list_violated_rules(), []);
    run.add_failure(Sign, 2601.0);
    assert_eq!(run.list_violated_rules(), [RequestFailed]);
}

#[test]
fn counts_a_holder_as_verified_from_its_report() {
    let mut run = build_run();
    run.add_event(4, 0.0, EventKind::Paused);
    run.add_event(5, 0.0, EventKind::Paused);
    run.replace_node(1, 1000.0);
    run.report_repair(1, 2300.0, 0);
    run.report_repair(1, 2600.0, 1);
    run.add_failure(Sign, 2295.0);
    assert_eq!(run.list_violated_rules(), []);
    run.add_failure(Sign, 2301.0);
    assert_eq!(run.list_violated_rules(), [RequestFailed]);
}

#[test]
fn applies_the_deadline_to_requests_whose_keys_all_have_a_quorum() {
    let mut run = build_run();
    run.add_signature([0.0, 300.0]);
    assert_eq!(run.list_violated_rules(), []);
    run.add_signature([1000.0, 1300.1]);
    assert_eq!(run.list_violated_rules(), [LatencyExceeded]);
    [1, 2, 6].into_iter().for_each(|node| run.add_event(node, 900.0, EventKind::Paused));
    assert_eq!(run.list_violated_rules(), [LatencyExceeded]);
    let items = &mut run.history.requests[1].items;
    items.push(Item {
        key: Some(1),
        outcome: Outcome::Error("unavailable".into()),
        ..items[0].clone()
    });
    assert_eq!(run.list_violated_rules(), []);
}

#[test]
fn exempts_a_failed_refresh_only_for_an_impaired_holder_or_another_refresh() {
    let mut run = build_run();
    run.add_failure(RefreshKey, 2400.0);
    assert_eq!(run.list_violated_rules(), [RequestFailed]);
    run.replace_node(1, 1000.0);
    run.report_repair(1, 2100.0, 0);
    run.report_repair(1, 2500.0, 1);
    assert_eq!(run.list_violated_rules(), []);
    run.add_failure(RefreshKey, 5000.0);
    assert_eq!(run.list_violated_rules(), [RequestFailed]);
    run.add_refresh([4990.0, 5001.0]);
    assert_eq!(run.list_violated_rules(), []);
}

#[test]
fn exempts_a_failed_creation_only_near_a_fault_or_without_three_zones() {
    let mut run = build_run();
    run.events.faults.push(ExecutedFault {
        at_ms: 1000.0,
        action: Action::Pause,
        node: NodeId(1),
        when_recovered: None,
    });
    run.add_event(1, 1000.0, EventKind::Paused);
    run.add_failure(CreateKey, 1999.0);
    assert_eq!(run.list_violated_rules(), []);
    run.add_failure(CreateKey, 2001.0);
    assert_eq!(run.list_violated_rules(), [RequestFailed]);
    run.add_event(4, 1000.0, EventKind::Paused);
    assert_eq!(run.list_violated_rules(), []);
}

#[test]
fn rejects_a_refresh_that_keeps_its_version_or_a_share_or_changes_the_key() {
    let mut run = build_run();
    run.add_refresh([0.0, 10.0]);
    assert_eq!(run.list_violated_rules(), []);
    run.add_refresh([11.0, 20.0]);
    assert_eq!(run.list_violated_rules(), [StaleRefresh]);

    // Version 1 is 1000 + 7x + 101x², which equals this polynomial at x = 3.
    let (mut kept, mut changed) = (build_key(0, 2), build_key(0, 2));
    kept.commitments = commit_polynomial([1000, 10, 100]);
    changed.public_key = build_key(1, 1).public_key;
    for (returned, rule) in [(kept, StaleRefresh), (changed, WrongKey)] {
        let mut run = build_run();
        run.add_refresh([0.0, 10.0]).outcome = Outcome::Key(Box::new(returned));
        assert_eq!(run.list_violated_rules(), [rule]);
    }
}

#[test]
fn rejects_a_confirmed_version_or_key_that_is_not_stored() {
    let mut run = build_run();
    run.add_request(RefreshKey, [0.0, 10.0], Outcome::Key(Box::new(build_key(0, 2))));
    assert_eq!(run.list_violated_rules(), [NotConverged]);

    let mut run = build_run();
    run.history.initial_key_count = 1;
    run.final_state
        .images
        .values_mut()
        .for_each(|image| image.shares.retain(|share| share.key_id == build_key(0, 1).id));
    assert_eq!(run.list_violated_rules(), [NotConverged]);
}

#[test]
fn rejects_a_wrong_recovered_share() {
    for is_refreshed in [false, true] {
        let mut run = build_run();
        run.replace_node(1, 1000.0);
        run.report_completion(1, 2500.0);
        if is_refreshed {
            // The destroyed disk never had this version, so its share is interpolated.
            run.add_refresh([3000.0, 3010.0]);
        }
        assert_eq!(run.list_violated_rules(), []);
        run.get_final_shares(1)[0].value[31] ^= 1;
        let analysis = check_run(&run);
        assert_eq!(analysis.violations.count_by_rule(), [(WrongShare, 1)].into());
        assert_eq!(analysis.recoveries[0].wrong_share_count, 1);
    }
    let mut run = build_run();
    run.get_final_shares(1)[0] = run.get_final_shares(2)[0].clone();
    assert_eq!(run.list_violated_rules(), [WrongShare], "the share of another index");
}

#[test]
fn rejects_shares_that_change_or_disappear_without_a_cause() {
    let mut run = build_run();
    run.add_refresh([0.0, 10.0]);
    run.history.requests.clear();
    assert_eq!(run.list_violated_rules(), [ShareChanged]);

    let mut run = build_run();
    run.get_final_shares(3).clear();
    assert_eq!(run.list_violated_rules(), [ShareChanged, NotConverged]);
}

#[test]
fn rejects_a_reported_share_that_a_kill_loses_and_times_the_resumed_recovery() {
    for (kept_count, expected) in [(1, &[][..]), (0, &[ReportedShareMissing])] {
        let mut run = build_run();
        run.replace_node(1, 1000.0);
        run.report_repair(1, 2100.0, 0);
        run.kill_node(1, 2200.0).shares.truncate(kept_count);
        run.add_event(1, 5000.0, EventKind::Started);
        run.report_repair(1, 5250.0, 1);
        assert_eq!(run.list_violated_rules(), expected);
        assert_eq!(check_run(&run).recoveries[0].get_duration_s(f64::NAN), Some(0.25));
    }
}

#[test]
fn rejects_a_kill_that_loses_repairs_which_only_the_status_counted() {
    for (kept_count, expected) in [(2, &[][..]), (1, &[ReportedShareMissing])] {
        let mut run = build_run();
        run.replace_node(1, 1000.0);
        run.report_repair(1, 2100.0, 0);
        run.add_event(1, 2200.0, EventKind::UnlistedRepairs(1));
        run.kill_node(1, 2200.0).shares.truncate(kept_count);
        assert_eq!(run.list_violated_rules(), expected);
    }
}

#[test]
fn rejects_an_alarm_of_an_ended_process_and_one_that_only_the_status_shows() {
    let mut run = build_run();
    run.events.alarms.push(LoggedAlarm { node: NodeId(1), line: "alarm".into() });
    assert_eq!(run.list_violated_rules(), [UnexpectedAlarm]);

    let mut run = build_run();
    run.get_final_report(1).alarm_count = 1;
    assert_eq!(run.list_violated_rules(), [UnexpectedAlarm]);
}

#[test]
fn accepts_the_alarm_of_a_recovery_set_once_and_again_after_each_restart_of_its_node() {
    for (action, node_id, alarm_count, is_accepted) in [
        (Action::Restart, 1, 2, true),
        (Action::Restart, 1, 3, false),
        (Action::Restart, 2, 2, false),
        (Action::Replace, 1, 2, false),
    ] {
        let mut run = build_run();
        run.scenario.keys.imported_count = Some(1);
        let node = NodeId(node_id);
        run.events.faults.push(ExecutedFault { at_ms: 0.0, action, node, when_recovered: None });
        let alarm = LoggedAlarm { node: NodeId(1), line: "new recovery set".into() };
        run.events.alarms = vec![alarm; alarm_count];
        assert_eq!(run.list_violated_rules().contains(&UnexpectedAlarm), !is_accepted);
    }
}

#[test]
fn rejects_a_slow_or_unfinished_recovery_and_a_premature_completion() {
    let mut run = build_run();
    run.replace_node(1, 1000.0);
    assert_eq!(run.list_violated_rules(), [RecoveryTooSlow]);
    run.report_completion(1, 2900.0);
    assert_eq!(run.list_violated_rules(), []);
    run.report_repair(1, 3001.0, 0);
    assert_eq!(run.list_violated_rules(), [RecoveryTooSlow]);
}

#[test]
fn counts_only_the_shares_that_a_restored_disk_lacks() {
    let mut run = build_run();
    run.add_refresh([0.0, 10.0]);
    *run.kill_node(1, 1000.0) = build_image(NodeId(1), 1000.0, 2);
    run.fault_images.push(build_image(NodeId(1), 1100.0, 1));
    run.add_event(1, 1100.0, EventKind::DiskChanged(Some(1)));
    let recovery = check_run(&run).recoveries.remove(0);
    assert_eq!(recovery.shares.into_keys().collect::<Vec<_>>(), [build_key(0, 1).id]);
}

#[test]
fn rejects_a_trigger_that_misses_its_recovery() {
    let when_recovered = Some(RecoveryTrigger { node: NodeId(1), fraction: 0.5 });
    for (at_ms, expected) in
        [(Some(2400.0), &[][..]), (Some(2600.0), &[TriggerMissed]), (None, &[TriggerMissed])]
    {
        let mut run = build_run();
        run.scenario
            .faults
            .push(Fault { when_recovered, ..Fault::new(Action::Pause, vec![NodeId(6)]) });
        run.events.faults.extend(at_ms.map(|at_ms| ExecutedFault {
            at_ms,
            action: Action::Pause,
            node: NodeId(6),
            when_recovered,
        }));
        run.replace_node(1, 1000.0);
        run.report_completion(1, 2500.0);
        assert_eq!(run.list_violated_rules(), expected);
    }
}

#[test]
fn rejects_a_triggered_kill_before_the_first_report_or_after_the_last_write() {
    let (node, action) = (NodeId(1), Action::Kill);
    let when_recovered = Some(RecoveryTrigger { node, fraction: 0.5 });
    for (report_count, stored_count, expected) in [
        (1, 1, &[][..]),
        (0, 1, &[TriggerMissed]),
        (1, 2, &[TriggerMissed]),
        (1, 0, &[ReportedShareMissing]),
    ] {
        let mut run = build_run();
        run.scenario.faults.push(Fault { when_recovered, ..Fault::new(action, vec![node]) });
        run.events.faults.push(ExecutedFault { at_ms: 2400.0, action, node, when_recovered });
        run.replace_node(1, 1000.0);
        (0..report_count).for_each(|index| run.report_repair(1, 2300.0, index));
        run.kill_node(1, 2400.0).shares.truncate(stored_count);
        run.add_event(1, 3000.0, EventKind::Started);
        run.report_completion(1, 3100.0);
        assert_eq!(run.list_violated_rules(), expected);
    }
}

#[test]
fn accepts_exactly_the_expected_lost_keys() {
    let lost_id = build_key(0, 1).id;
    let build_loss = |third_loss_ms| {
        let mut run = build_run();
        for (node, at_ms) in [(1, 1000.0), (2, 1000.0), (3, third_loss_ms)] {
            run.replace_node(node, at_ms);
            if third_loss_ms > 3000.0 {
                run.report_repair(node, at_ms + 1100.0, 0);
            }
            run.report_completion(node, at_ms + 1100.0);
            run.get_final_shares(node).remove(0);
            run.get_final_report(node).unrecovered.insert(lost_id, KeyState::Unrecoverable);
        }
        run
    };
    let mut run = build_loss(1500.0);
    for (nodes, expected) in [
        (None, &[][..]),
        (Some(vec![1, 2, 3]), &[]),
        (Some(vec![1, 2]), &[KeyLost]),
        (Some(vec![1, 2, 3, 6]), &[LostKeyNotReported]),
    ] {
        run.scenario.expect.lost_keys_held_by =
            nodes.map(|nodes| nodes.into_iter().map(NodeId).collect());
        assert_eq!(run.list_violated_rules(), expected);
    }
    assert_eq!(
        build_loss(5000.0).list_violated_rules(),
        [KeyLost],
        "at most 2 shares were missing at a time"
    );
}

#[test]
fn rejects_a_final_state_that_has_not_converged() {
    let falsifications: [(fn(&mut super::RunRecord), _); 4] = [
        (|run| run.get_final_report(2).open_session_count = 1, SessionOpen),
        (
            |run| {
                _ = run
                    .get_final_report(2)
                    .unrecovered
                    .insert(build_key(0, 1).id, KeyState::Pending)
            },
            NotConverged,
        ),
        (|run| run.get_final_shares(2)[1].stage = Stage::Committed, NotConverged),
        (
            |run| {
                run.get_final_shares(2).insert(0, build_image(NodeId(2), 0.0, 1).shares.remove(0))
            },
            NotConverged,
        ),
    ];
    for (falsify, rule) in falsifications {
        let mut run = build_run();
        run.add_refresh([0.0, 10.0]);
        falsify(&mut run);
        assert_eq!(run.list_violated_rules(), [rule]);
    }
}

#[test]
fn requires_a_common_version_while_a_holder_is_down() {
    let mut run = build_run();
    run.add_refresh([0.0, 10.0]);
    run.final_state.running_nodes.remove(&NodeId(5));
    *run.get_final_shares(5) = build_image(NodeId(5), 0.0, 1).shares;
    assert_eq!(run.list_violated_rules(), []);
    *run.get_final_shares(4) = build_image(NodeId(4), 0.0, 1).shares;
    assert_eq!(run.list_violated_rules(), [NotConverged]);
}
