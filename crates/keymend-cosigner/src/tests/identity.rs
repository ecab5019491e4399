//! A transaction keeps its amounts, votes and rejection, whoever requests it under whichever rules.

use super::ledger::{APPROVAL, DAY_MS, START_MS, TestLedger};
use super::*;
use crate::approval::{Approval, ApprovalOperation, ApprovalStatus};
use crate::assessment::Assessment;

const SECOND_CLIENT: u8 = 4;
/// The time at which the fixture of a082da2f was written.
const FIXTURE_MS: u64 = 1_799_581_106_040;

impl TestLedger {
    fn execute_operation(
        &self,
        approver: u8,
        operation: fn(crate::approval::ApprovalId) -> ApprovalOperation,
        assessment: &Assessment,
        now_ms: u64,
    ) -> Approval {
        let operation = operation(assessment.summary.compute_approval_id());
        let decision =
            self.ledger.execute_approval_operation(get_public_key(approver), operation, now_ms);
        decision.unwrap().unwrap().remove(0)
    }

    fn assess_solana_transfer(
        &self,
        signers: std::ops::Range<usize>,
        blockhash: u8,
        sol: u64,
    ) -> Assessment {
        self.assess_transaction(
            CLIENT,
            &describe_solana_keys()[signers],
            &build_solana_transfer(blockhash, sol),
        )
    }
}

#[test]
fn rejection_holds_for_every_client_rule_and_time() {
    let rules = format_rules() + APPROVAL;
    let mut ledger = TestLedger::create(&rules);
    assert_eq!(ledger.request_transfer(0, 4, START_MS), "approval_pending");
    ledger.execute_operation(
        ALICE,
        ApprovalOperation::Reject,
        &ledger.assess_transfer(0, 4),
        START_MS,
    );
    let (keys, transfer) = ([describe_key("wallets")], build_transfer(0, 4));
    for (rules, client, now_ms) in [
        (rules.clone(), SECOND_CLIENT, START_MS),
        (rules.replace("\"ether\"", "\"new\""), CLIENT, START_MS),
        (format_rules(), CLIENT, START_MS + DAY_MS),
        (format_rules(), CLIENT, START_MS + 400 * DAY_MS),
    ] {
        ledger = ledger.restart(&rules, now_ms);
        ledger.ledger.start_uptime_ms += now_ms - START_MS;
        ledger.ledger.delete_old_rows(10, now_ms).unwrap();
        let assessment = ledger.assess_transaction(client, &keys, &transfer);
        assert_eq!(ledger.request_assessment(&assessment, now_ms), "denied", "{client} {now_ms}");
    }
}

#[test]
fn cosigned_transaction_obeys_a_later_rejection_and_threshold() {
    let mut ledger = TestLedger::create(&(format_rules() + APPROVAL));
    assert_eq!(ledger.request_transfer(0, 4, START_MS), "approval_pending");
    [ALICE, BOB].into_iter().for_each(|approver| ledger.approve_transfer(approver, 0, 4));
    // The votes outlast the 24 hours of the queue, as long as the amount counts.
    let now_ms = START_MS + DAY_MS;
    for (nonce, ether, now_ms) in [(0, 4, now_ms - 1), (1, 2, now_ms), (0, 4, now_ms)] {
        assert_eq!(ledger.request_transfer(nonce, ether, now_ms), "ok");
    }
    let approval = ledger.execute_operation(
        BOB,
        ApprovalOperation::Reject,
        &ledger.assess_transfer(0, 4),
        now_ms,
    );
    assert_eq!((approval.status, approval.was_signed), (ApprovalStatus::Rejected, true));
    assert_eq!(ledger.request_transfer(0, 4, now_ms), "denied");
    let mut ledger = ledger.restart(&(format_rules() + "approval.threshold = 1"), now_ms);
    assert_eq!(ledger.request_transfer(1, 2, now_ms), "approval_pending");
    ledger.approve_transfer(ALICE, 1, 2);
    assert_eq!(ledger.request_transfer(1, 2, now_ms), "ok");
    // Neither has counted twice.
    assert_eq!(ledger.request_transfer(2, 4, now_ms), "approval_pending");
}

#[test]
fn signed_approval_keeps_a_removed_approver() {
    let rules = format_rules() + APPROVAL;
    let mut ledger = TestLedger::create(&rules);
    assert_eq!(ledger.request_transfer(0, 4, START_MS), "approval_pending");
    [ALICE, BOB].into_iter().for_each(|approver| ledger.approve_transfer(approver, 0, 4));
    assert_eq!(ledger.request_transfer(0, 4, START_MS), "ok");
    let [old_key, new_key] = [ALICE, 9].map(|seed| const_hex::encode(get_public_key(seed).0));
    let mut ledger = ledger.restart(&rules.replace(&old_key, &new_key), START_MS);
    let assessment = ledger.assess_transfer(0, 4);
    let approval =
        ledger.execute_operation(BOB, ApprovalOperation::Show, &assessment, START_MS + 2 * DAY_MS);
    assert_eq!(approval.approved_by, [&old_key, "bob"]);
    assert_eq!(ledger.request_transfer(0, 4, START_MS), "approval_pending");
}

#[test]
fn equal_transfers_of_two_senders_are_two_payments() {
    let mut ledger = TestLedger::create(&format_rules());
    let mut child = describe_key("wallets");
    child.account.derivation_path.push(1);
    assert_eq!(ledger.request_transfer(0, 6, START_MS), "ok");
    let assessment = ledger.assess_transaction(CLIENT, &[child], &build_transfer(0, 6));
    assert_eq!(ledger.request_assessment(&assessment, START_MS), "denied");
}

#[test]
fn separate_signers_share_one_amount_and_one_approval() {
    let mut ledger = TestLedger::create(
        &(format_rules() + &format_solana_rule("sol", "approval.threshold = 1")),
    );
    let [first, second] = [0..1, 1..2].map(|signers| ledger.assess_solana_transfer(signers, 0, 6));
    assert_eq!(ledger.request_assessment(&first, START_MS), "approval_pending");
    ledger.execute_operation(ALICE, ApprovalOperation::Approve, &first, START_MS);
    let other = ledger.assess_solana_transfer(0..2, 1, 6);
    for (assessment, expected) in [(first, "ok"), (second, "ok"), (other, "denied")] {
        assert_eq!(ledger.request_assessment(&assessment, START_MS), expected);
    }
}

#[test]
fn votes_count_for_each_rule_by_its_own_threshold() {
    let [listed, other] = [7, 8].map(|byte| solana_address::Address::from([byte; 32]).to_string());
    let rules = format_rules()
        + &format_solana_rule("strict", "approval = { threshold = 2, above_per_day = 5 }")
        + &format_solana_rule("lenient", "approval.threshold = 1").replace(&listed, &other);
    let mut ledger = TestLedger::create(&rules);
    for (blockhash, expected) in [(0, "ok"), (1, "approval_pending")] {
        let transaction = build_solana_transfers(blockhash, &[(7, 4), (8, 1)]);
        let assessment = ledger.assess_transaction(CLIENT, &describe_solana_keys(), &transaction);
        assert_eq!(ledger.request_assessment(&assessment, START_MS), "approval_pending");
        ledger.execute_operation(ALICE, ApprovalOperation::Approve, &assessment, START_MS);
        assert_eq!(ledger.request_assessment(&assessment, START_MS), expected);
    }
}

/// By nonce, its writer signed 2 ether without votes and 4 with two, has Alice's vote for 4, and Bob's
/// rejection of 4. Alice has also rejected a request of both signers for 6 SOL.
#[test]
fn ledger_of_a082da2f_keeps_its_amounts_votes_and_rejections() {
    let solana_rule = format_solana_rule("sol", "");
    let rules = format_rules() + APPROVAL + &solana_rule;
    let mut ledger =
        TestLedger::open_fixture("cosigner-ledger-1-a082da2f.sqlite", &rules, FIXTURE_MS);
    let now_ms = FIXTURE_MS + DAY_MS / 2;
    for (nonce, ether, expected) in
        [(0, 2, "ok"), (1, 4, "ok"), (2, 4, "approval_pending"), (3, 4, "denied"), (4, 5, "denied")]
    {
        assert_eq!(ledger.request_transfer(nonce, ether, now_ms), expected, "nonce {nonce}");
    }
    ledger.execute_operation(
        BOB,
        ApprovalOperation::Approve,
        &ledger.assess_transfer(2, 4),
        now_ms,
    );
    // Another rule takes the name, and nothing is counted twice or forgotten.
    let renamed = rules.replace("\"ether\"", "\"new\"")
        + &format_rules()[format_rules().find("[[rule]]").unwrap()..].replace("dEaD", "0001");
    let mut ledger = ledger.restart(&renamed, now_ms);
    for (nonce, ether, expected) in [(2, 4, "ok"), (1, 4, "ok"), (5, 1, "denied")] {
        assert_eq!(ledger.request_transfer(nonce, ether, now_ms), expected, "nonce {nonce}");
    }
    let now_ms = FIXTURE_MS + 30 * DAY_MS;
    assert_eq!(ledger.request_transfer(3, 4, now_ms), "denied");
    for (signers, blockhash, expected) in
        [(0..2, 0, "denied"), (0..1, 0, "denied"), (0..2, 1, "ok")]
    {
        let assessment = ledger.assess_solana_transfer(signers, blockhash, 6);
        assert_eq!(ledger.request_assessment(&assessment, now_ms), expected);
    }
}

#[test]
fn transactions_with_one_nonce_count_as_the_largest() {
    let mut ledger = TestLedger::create(&format_rules());
    for (nonce, ether, expected) in [
        (0, 5, "ok"),
        (0, 7, "ok"),
        (0, 6, "ok"),
        (0, 5, "ok"),
        (1, 4, "denied"),
        (1, 3, "ok"),
        (0, 8, "denied"),
    ] {
        assert_eq!(ledger.request_transfer(nonce, ether, START_MS), expected, "{nonce} {ether}");
    }
    let reader = rusqlite::Connection::open(ledger.directory.path().join("ledger")).unwrap();
    assert_eq!(reader.query_row("SELECT count(*) FROM transactions", [], |row| row.get(0)), Ok(4));
}
