use std::fs;
use std::sync::mpsc;

use anyhow::bail;
use futures_util::FutureExt;
use keymend_wallet::Error;
use tempfile::TempDir;

use super::*;
use crate::Ledger;
use crate::approval::ApprovalOperation;
use crate::assessment::Assessment;
use crate::ledger::LedgerHandle;

pub(super) const MINUTE_MS: u64 = 60_000;
pub(super) const DAY_MS: u64 = 24 * 60 * MINUTE_MS;
/// The last millisecond of a minute.
pub(super) const START_MS: u64 = 20_000 * DAY_MS - 1;
pub(super) const APPROVAL: &str = "approval = { threshold = 2, above = 3, above_per_day = 5 }";

pub(super) struct TestLedger {
    pub(super) ledger: Ledger,
    pub(super) directory: TempDir,
}

impl TestLedger {
    pub(super) fn create(rules: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Ledger::create_file(&directory.path().join("ledger")).unwrap();
        Self::open(directory, rules, START_MS)
    }

    pub(super) fn open(directory: TempDir, rules: &str, now_ms: u64) -> Self {
        let ledger =
            Ledger::open_file(&directory.path().join("ledger"), parse_rules(rules), now_ms);
        Self { ledger: ledger.unwrap(), directory }
    }

    pub(super) fn open_fixture(name: &str, rules: &str, now_ms: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures").join(name);
        fs::copy(&fixture, directory.path().join("ledger")).unwrap();
        if let Ok(log) = fs::read(fixture.with_extension("sqlite-wal")) {
            fs::write(directory.path().join("ledger-wal"), log).unwrap();
        }
        Self::open(directory, rules, now_ms)
    }

    pub(super) fn restart(self, rules: &str, now_ms: u64) -> Self {
        drop(self.ledger);
        Self::open(self.directory, rules, now_ms)
    }

    pub(super) fn assess_transfer(&self, nonce: u64, ether: u64) -> Assessment {
        let (keys, plan) = ([describe_key("wallets")], plan_transfer(nonce, ether));
        self.ledger.get_rules().assess_plan(get_public_key(CLIENT), &keys, &plan).unwrap()
    }

    pub(super) fn assess_transaction(
        &self,
        client: u8,
        keys: &[AccountKey],
        transaction: &Transaction,
    ) -> Assessment {
        let plan = SigningPlan::new(keys, transaction).unwrap();
        self.ledger.get_rules().assess_plan(get_public_key(client), keys, &plan).unwrap()
    }

    /// Returns `ok` or the code of the refusal.
    pub(super) fn request_transfer(&mut self, nonce: u64, ether: u64, now_ms: u64) -> String {
        self.request_assessment(&self.assess_transfer(nonce, ether), now_ms)
    }

    pub(super) fn request_assessment(&mut self, assessment: &Assessment, now_ms: u64) -> String {
        let decision = self.ledger.authorize_transaction(assessment, now_ms).unwrap();
        decision.map_or_else(|error| error.get_code(), |()| "ok".into())
    }

    pub(super) fn approve_transfer(&self, approver: u8, nonce: u64, ether: u64) {
        let approval_id = self.assess_transfer(nonce, ether).summary.compute_approval_id();
        let operation = ApprovalOperation::Approve(approval_id);
        self.ledger
            .execute_approval_operation(get_public_key(approver), operation, START_MS)
            .unwrap()
            .unwrap();
    }
}

#[test]
fn amount_counts_once_and_for_24_hours() {
    for is_restarted in [false, true] {
        let mut ledger = TestLedger::create(&format_rules());
        for (nonce, ether, now_ms, expected) in [
            (0, 6, START_MS, "ok"),
            (0, 6, START_MS, "ok"),
            (1, 5, START_MS, "denied"),
            // The clock steps back.
            (1, 5, START_MS - 2 * DAY_MS, "denied"),
            (1, 1, START_MS, "ok"),
            (2, 3, START_MS + DAY_MS / 2, "ok"),
            (3, 1, START_MS + DAY_MS, "denied"),
            (3, 2, START_MS + DAY_MS + 1, "ok"),
            // By now, the first transfer would count again.
            (0, 6, START_MS + DAY_MS + 1, "denied"),
            (4, 5, START_MS + DAY_MS + 1, "ok"),
        ] {
            if is_restarted {
                ledger = ledger.restart(&format_rules(), now_ms);
            }
            assert_eq!(ledger.request_transfer(nonce, ether, now_ms), expected, "{nonce} {now_ms}");
        }
    }
}

#[test]
fn renamed_rule_keeps_its_total() {
    let mut ledger = TestLedger::create(&format_rules());
    assert_eq!(ledger.request_transfer(0, 6, START_MS), "ok");
    let mut ledger = ledger.restart(&format_rules().replace("\"ether\"", "\"new\""), START_MS);
    assert_eq!(ledger.request_transfer(1, 5, START_MS), "denied");
    assert_eq!(ledger.request_transfer(1, 3, START_MS), "ok");
    let mut ledger = ledger.restart(&format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(2, 2, START_MS), "denied");
    assert_eq!(ledger.request_transfer(2, 1, START_MS), "ok");
}

#[test]
fn split_amounts_need_approvals_and_approved_ones_keep_the_limit() {
    let mut ledger = TestLedger::create(&(format_rules() + APPROVAL));
    for nonce in [0, 1] {
        assert_eq!(ledger.request_transfer(nonce, 4, START_MS), "approval_pending");
        for approver in [ALICE, ALICE, BOB] {
            assert_eq!(ledger.request_transfer(nonce, 4, START_MS), "approval_pending");
            ledger.approve_transfer(approver, nonce, 4);
        }
    }
    for (nonce, ether, expected) in
        [(0, 4, "ok"), (2, 3, "ok"), (3, 3, "approval_pending"), (3, 2, "ok"), (1, 4, "denied")]
    {
        assert_eq!(ledger.request_transfer(nonce, ether, START_MS), expected, "nonce {nonce}");
    }
}

#[test]
fn votes_end_with_their_approver_or_after_24_hours() {
    let rules = format_rules() + APPROVAL;
    let mut ledger = TestLedger::create(&rules);
    assert_eq!(ledger.request_transfer(0, 4, START_MS), "approval_pending");
    [ALICE, BOB].into_iter().for_each(|approver| ledger.approve_transfer(approver, 0, 4));
    let [old_key, new_key] = [BOB, 9].map(|seed| const_hex::encode(get_public_key(seed).0));
    let mut ledger = ledger.restart(&rules.replace(&old_key, &new_key), START_MS);
    assert_eq!(ledger.request_transfer(0, 4, START_MS), "approval_pending");
    ledger.approve_transfer(9, 0, 4);
    assert_eq!(ledger.request_transfer(0, 4, START_MS + DAY_MS), "approval_pending");
}

#[test]
fn rows_are_deleted_only_after_7_days() {
    let mut ledger = TestLedger::create(&format_rules());
    assert_eq!(ledger.request_transfer(0, 10, START_MS), "ok");
    // After the clock steps back to `START_MS`, a remaining row counts again.
    for (now_ms, expected) in [(START_MS + 7 * DAY_MS, "denied"), (START_MS + 8 * DAY_MS, "ok")] {
        ledger.ledger.start_uptime_ms += now_ms - START_MS;
        ledger.ledger.delete_old_rows(1, now_ms).unwrap();
        ledger = ledger.restart(&format_rules(), START_MS);
        assert_eq!(ledger.request_transfer(1, 1, START_MS), expected);
    }
    assert_eq!(ledger.request_transfer(0, 10, START_MS), "denied");
}

#[test]
fn full_queue_delays_no_transfer_that_needs_no_approval() {
    let mut ledger = TestLedger::create(&(format_rules() + APPROVAL));
    let codes: Vec<_> =
        (0..1001).map(|nonce| ledger.request_transfer(nonce, 4, START_MS)).collect();
    assert_eq!(codes[999..], ["approval_pending", "denied"]);
    assert_eq!(ledger.request_transfer(0, 1, START_MS), "ok");
}

#[tokio::test]
async fn decision_is_released_only_after_its_group_is_committed() {
    let test_ledger = TestLedger::create(&format_rules());
    let assessment = test_ledger.assess_transfer(0, 10);
    let TestLedger { ledger, directory } = test_ledger;
    let (handle, error) = LedgerHandle::start_thread(ledger).unwrap();
    // While the thread waits in one group, the next two requests arrive, and form the second.
    let ((start_sender, start), (resume, resume_receiver)) = (mpsc::channel(), mpsc::channel());
    let mut first = Box::pin(handle.commit_decision(move |_, _| {
        start_sender.send(())?;
        Ok(Ok(resume_receiver.recv()?))
    }));
    assert_eq!((&mut first).now_or_never(), None);
    start.recv().unwrap();
    let mut transfer = Box::pin(
        handle
            .commit_decision(move |ledger, _| ledger.authorize_transaction(&assessment, START_MS)),
    );
    assert_eq!((&mut transfer).now_or_never(), None);
    assert_eq!(handle.commit_decision::<()>(|_, _| bail!("the disk is full")).now_or_never(), None);
    resume.send(()).unwrap();

    assert_eq!(first.await, Ok(()));
    assert!(matches!(transfer.await, Err(Error::CosignerUnavailable(_))));
    assert_eq!(error.await.unwrap().unwrap_err().to_string(), "the disk is full");
    assert!(handle.commit_decision(|_, _| Ok(Ok(()))).await.is_err());
    assert_eq!(
        TestLedger::open(directory, &format_rules(), START_MS).request_transfer(1, 10, START_MS),
        "ok"
    );
}

/// Its writer signed 3 ether with nonce 0, and Alice approved 4 ether with nonce 1, at `START_MS`.
#[test]
fn ledger_of_format_1_keeps_its_totals_and_votes() {
    let mut ledger = TestLedger::open_fixture(
        "cosigner-ledger-1.sqlite",
        &(format_rules() + APPROVAL),
        START_MS,
    );
    ledger.approve_transfer(BOB, 1, 4);
    for (nonce, ether, expected) in
        [(0, 3, "ok"), (1, 4, "ok"), (2, 3, "approval_pending"), (2, 4, "denied")]
    {
        assert_eq!(ledger.request_transfer(nonce, ether, START_MS), expected, "nonce {nonce}");
    }
}

#[test]
fn clock_that_was_ahead_lowers_no_sum() {
    for (offset_ms, is_restarted) in
        [(DAY_MS + MINUTE_MS, false), (DAY_MS + MINUTE_MS, true), (30 * DAY_MS, false)]
    {
        let mut ledger = TestLedger::create(&format_rules());
        assert_eq!(ledger.request_transfer(0, 10, START_MS), "ok");
        if is_restarted {
            ledger = ledger.restart(&format_rules(), START_MS + offset_ms);
        }
        ledger.ledger.delete_old_rows(10, START_MS + offset_ms).unwrap();
        // The nodes accept this co-signature only at the time of the wrong clock.
        assert_eq!(ledger.request_transfer(1, 4, START_MS + offset_ms), "ok");
        for nonce in [1, 2] {
            assert_eq!(
                ledger.request_transfer(nonce, 4, START_MS),
                "denied",
                "{offset_ms} {nonce}"
            );
        }
    }
}

#[test]
fn clock_that_was_behind_shortens_no_amount() {
    for is_restarted in [false, true] {
        let mut ledger = TestLedger::create(&format_rules());
        for (nonce, ether, now_ms, expected) in [
            (0, 6, START_MS - DAY_MS + MINUTE_MS, "ok"),
            (0, 6, START_MS, "ok"),
            (1, 4, START_MS, "ok"),
            (2, 1, START_MS + DAY_MS, "denied"),
            (2, 10, START_MS + DAY_MS + 1, "ok"),
        ] {
            if is_restarted {
                ledger = ledger.restart(&format_rules(), now_ms);
            }
            assert_eq!(ledger.request_transfer(nonce, ether, now_ms), expected, "{nonce} {now_ms}");
        }
    }
}

/// Returns rules of 10 ether per day, each with its name and the last digits of its recipients.
fn format_tiers(tiers: &[(&str, &[&str])]) -> String {
    let text = format_rules();
    let (head, rule) = text.split_at(text.find("[[rule]]").unwrap());
    tiers.iter().fold(head.into(), |text, (name, recipients)| {
        let addresses: Vec<_> =
            recipients.iter().map(|digits| format!("0x{digits:0>40}")).collect();
        text + &rule.replace("ether", name).replace(RECIPIENT, &addresses.join("\", \""))
    })
}

#[test]
fn amounts_follow_their_recipient_through_an_edit() {
    for tiers in [
        &[("a", &["1"][..]), ("b", &["dead"])][..],
        &[("a", &["2"]), ("c", &["1", "dead"])],
        &[("b", &["dead", "2", "3"]), ("a", &["dead", "2", "4"])],
        &[("a", &["dead", "2", "3"])],
    ] {
        let mut ledger = TestLedger::create(&format_tiers(&[("a", &["dead", "2"]), ("c", &["1"])]));
        assert_eq!(ledger.request_transfer(0, 6, START_MS), "ok");
        for _ in 0..2 {
            ledger = ledger.restart(&format_tiers(tiers), START_MS);
            for (nonce, ether, expected) in [(1, 5, "denied"), (0, 6, "ok"), (1, 4, "ok")] {
                assert_eq!(ledger.request_transfer(nonce, ether, START_MS), expected, "{tiers:?}");
            }
        }
    }
}

#[test]
fn edit_of_recipients_charges_no_unrelated_rule() {
    for recipients in [&["dead", "2", "3"][..], &["2"]] {
        let mut ledger = TestLedger::create(&format_tiers(&[("a", &["dead", "2"]), ("b", &["1"])]));
        assert_eq!(ledger.request_transfer(0, 10, START_MS), "ok");
        let mut ledger =
            ledger.restart(&format_tiers(&[("a", recipients), ("b", &["1"])]), START_MS);
        let fields = json!({ "chainId": 1, "nonce": 1, "to": format!("0x{:040}", 1), "value": 1, "gas": 1, "gasPrice": 1 });
        let transfer =
            Transaction::from_json(TransactionFormat::EthereumTransaction, fields).unwrap();
        let assessment = ledger.assess_transaction(CLIENT, &[describe_key("wallets")], &transfer);
        assert_eq!(ledger.request_assessment(&assessment, START_MS), "ok");
    }
}

#[tokio::test]
async fn main_file_is_complete_or_refused() {
    let test_ledger = TestLedger::create(&format_rules());
    let assessments: Vec<_> = (0..500).map(|nonce| test_ledger.assess_transfer(nonce, 0)).collect();
    let last_assessment = test_ledger.assess_transfer(0, 10);
    let TestLedger { ledger, directory } = test_ledger;
    let (handle, result) = LedgerHandle::start_thread(ledger).unwrap();
    // Reading the main file releases this process's locks, which only other processes would notice.
    let copy_files = |names: &[&str]| {
        let copy = tempfile::tempdir().unwrap();
        for name in names {
            fs::copy(directory.path().join(name), copy.path().join(name)).unwrap();
        }
        copy
    };
    let initial_length = fs::metadata(directory.path().join("ledger")).unwrap().len();
    for assessment in assessments.into_iter().chain([last_assessment]) {
        let decide = move |ledger: &mut Ledger, _| {
            ledger.authorize_transaction(&assessment, get_unix_time_ms())
        };
        handle.commit_decision(decide).await.unwrap();
    }
    // The second group cannot start a checkpoint, and follows the end of any earlier one.
    for _ in 0..2 {
        handle.commit_decision(|_, _| Ok(Ok(()))).await.unwrap();
    }
    let incomplete = copy_files(&["ledger"]);
    let path = incomplete.path().join("ledger");
    assert!(fs::metadata(&path).unwrap().len() > initial_length, "no checkpoint has run");
    for _ in 0..2 {
        let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
        assert!(format!("{error:#}").contains("ledger-wal"), "{error:#}");
    }
    let (killed, inspected) =
        (copy_files(&["ledger", "ledger-wal"]), copy_files(&["ledger", "ledger-wal"]));
    let reader = rusqlite::Connection::open(inspected.path().join("ledger")).unwrap();
    reader.query_row("SELECT count(*) FROM transactions", [], |_| Ok(())).unwrap();
    drop(reader);
    handle.request_close().await;
    result.await.unwrap().unwrap();
    assert!(!directory.path().join("ledger-wal").exists());
    for copy in [killed, inspected, copy_files(&["ledger"])] {
        let mut ledger = TestLedger::open(copy, &format_rules(), get_unix_time_ms());
        assert_eq!(ledger.request_transfer(1, 1, get_unix_time_ms()), "denied");
    }
}

#[test]
fn replacement_during_a_reverted_edit_counts_for_its_own_rule() {
    let original = format_tiers(&[("a", &["1"]), ("b", &["dead"])]);
    let fields = json!({ "chainId": 1, "nonce": 0, "to": format!("0x{:040}", 1), "value": "0x8ac7230489e80000", "gas": 1, "gasPrice": 1 });
    let transfer = Transaction::from_json(TransactionFormat::EthereumTransaction, fields).unwrap();
    for tiers in [&[("b", &["dead"][..])][..], &[("b", &["1", "dead"]), ("a", &["1"])]] {
        let mut ledger = TestLedger::create(&original);
        let assessment = ledger.assess_transaction(CLIENT, &[describe_key("wallets")], &transfer);
        assert_eq!(ledger.request_assessment(&assessment, START_MS), "ok");
        let mut ledger = ledger.restart(&format_tiers(tiers), START_MS);
        for _ in 0..2 {
            assert_eq!(ledger.request_transfer(0, 10, START_MS), "ok", "{tiers:?}");
        }
        let mut ledger = ledger.restart(&original, START_MS);
        assert_eq!(ledger.request_transfer(1, 1, START_MS), "denied", "{tiers:?}");
    }
}

#[test]
fn older_log_is_refused_and_not_replayed() {
    let mut ledger = TestLedger::create(&format_rules());
    assert_eq!(ledger.request_transfer(0, 1, START_MS), "ok");
    let (path, log_path) =
        (ledger.directory.path().join("ledger"), ledger.directory.path().join("ledger-wal"));
    let old_log = fs::read(&log_path).unwrap();
    assert_eq!(ledger.request_transfer(1, 9, START_MS), "ok");
    let TestLedger { ledger, directory } = ledger;
    ledger.close_file().unwrap();
    fs::write(&log_path, old_log).unwrap();
    for _ in 0..2 {
        let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
        assert!(format!("{error:#}").contains("older generation"), "{error:#}");
    }
    fs::remove_file(log_path).unwrap();
    let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(2, 1, START_MS), "denied");
}

#[tokio::test]
async fn log_of_the_same_checkpoint_is_refused_if_it_lacks_a_commit() {
    let test_ledger = TestLedger::create(&format_rules());
    let assessment = test_ledger.assess_transfer(0, 10);
    let TestLedger { ledger, directory } = test_ledger;
    let old_log = fs::read(directory.path().join("ledger-wal")).unwrap();
    let (handle, _) = LedgerHandle::start_thread(ledger).unwrap();
    let decide =
        move |ledger: &mut Ledger, now_ms| ledger.authorize_transaction(&assessment, now_ms);
    handle.commit_decision(decide).await.unwrap();
    let copy = tempfile::tempdir().unwrap();
    for name in ["ledger", "ledger-wal"] {
        fs::copy(directory.path().join(name), copy.path().join(name)).unwrap();
    }
    let path = copy.path().join("ledger");
    execute_statements(&path, "SELECT * FROM state");
    fs::write(copy.path().join("ledger-wal"), old_log).unwrap();
    let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
    assert!(format!("{error:#}").contains("older generation"), "{error:#}");
}

#[test]
fn log_of_a_failed_start_is_refused_beside_a_newer_file() {
    let TestLedger { ledger, directory } = TestLedger::create(&format_rules());
    ledger.close_file().unwrap();
    let (path, log_path) = (directory.path().join("ledger"), directory.path().join("ledger-wal"));
    let reader = rusqlite::Connection::open(&path).unwrap();
    reader.execute_batch("BEGIN; SELECT * FROM transactions").unwrap();
    Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
    let old_log = fs::read(&log_path).unwrap();
    drop(reader);
    let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(0, 1, START_MS), "ok");
    ledger.ledger.close_file().unwrap();
    fs::write(&log_path, old_log).unwrap();
    let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
    assert!(format!("{error:#}").contains("older generation"), "{error:#}");
}

/// Acts like `sqlite3`, whose close merges the log.
fn execute_statements(path: &Path, statements: &str) {
    rusqlite::Connection::open(path).unwrap().execute_batch(statements).unwrap();
}

#[test]
fn ledger_without_the_checkpoint_table_keeps_its_amounts() {
    let mut ledger = TestLedger::create(&format_rules());
    assert_eq!(ledger.request_transfer(0, 10, START_MS), "ok");
    let TestLedger { ledger, directory } = ledger;
    ledger.close_file().unwrap();
    execute_statements(&directory.path().join("ledger"), "DROP TABLE checkpoint");
    let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(1, 1, START_MS), "denied");
}

#[test]
fn log_from_before_a_rollback_is_refused() {
    let roll_back_and_upgrade = |TestLedger { ledger, directory }| {
        ledger.close_file().unwrap();
        let statements = include_str!("../ledger/downgrade-1.sql");
        execute_statements(&directory.path().join("ledger"), statements);
        TestLedger::open(directory, &format_rules(), START_MS)
    };
    // The first rollback frees pages, so that the second upgrade keeps the old log readable.
    let ledger = roll_back_and_upgrade(TestLedger::create(&format_rules()));
    let ledger = ledger.restart(&format_rules(), START_MS);
    let (path, log_path) =
        (ledger.directory.path().join("ledger"), ledger.directory.path().join("ledger-wal"));
    let old_log = fs::read(&log_path).unwrap();
    // The first generation has a resolution of 1 ms.
    std::thread::sleep(std::time::Duration::from_millis(2));
    let ledger = roll_back_and_upgrade(ledger);
    ledger.ledger.close_file().unwrap();
    fs::write(&log_path, old_log).unwrap();
    let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
    assert!(format!("{error:#}").contains("older generation"), "{error:#}");
}

#[test]
fn stale_log_that_sqlite3_has_merged_resets_no_limit() {
    let mut ledger = TestLedger::create(&format_rules());
    assert_eq!(ledger.request_transfer(0, 1, START_MS), "ok");
    let (path, log_path) =
        (ledger.directory.path().join("ledger"), ledger.directory.path().join("ledger-wal"));
    let old_log = fs::read(&log_path).unwrap();
    assert_eq!(ledger.request_transfer(1, 9, START_MS), "ok");
    let TestLedger { ledger, directory } = ledger;
    ledger.close_file().unwrap();
    fs::write(log_path, old_log).unwrap();
    execute_statements(&path, "SELECT * FROM state");
    // A refused start must not repair the evidence.
    for _ in 0..2 {
        let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
        assert!(format!("{error:#}").contains("has been merged into it"), "{error:#}");
    }
    drop(directory);
}

#[test]
fn merged_log_of_a_kill_during_a_checkpoint_resets_no_limit() {
    for restart_count in 0..2 {
        let mut ledger = TestLedger::create(&format_rules());
        for _ in 0..restart_count {
            ledger = ledger.restart(&format_rules(), START_MS);
        }
        assert_eq!(ledger.request_transfer(0, 1, START_MS), "ok");
        let (path, log_path) =
            (ledger.directory.path().join("ledger"), ledger.directory.path().join("ledger-wal"));
        // While a reader keeps the log, it has the commit that precedes the close's checkpoint.
        let reader = rusqlite::Connection::open(&path).unwrap();
        reader.execute_batch("BEGIN; SELECT * FROM state").unwrap();
        let TestLedger { ledger, directory } = ledger;
        ledger.close_file().unwrap();
        let old_log = fs::read(&log_path).unwrap();
        drop(reader);
        let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
        assert_eq!(ledger.request_transfer(1, 9, START_MS), "ok");
        ledger.ledger.close_file().unwrap();
        fs::write(log_path, old_log).unwrap();
        execute_statements(&path, "SELECT * FROM state");
        let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
        assert!(format!("{error:#}").contains("has been merged into it"), "{error:#}");
    }
}

/// Signs 1 ether, and fails the commit that follows the next checkpoint, which is that of the close
/// if `is_closing`. The log is then merged and deleted, as by `sqlite3` after a kill.
fn interrupt_checkpoint(is_closing: bool) -> TempDir {
    let mut ledger = TestLedger::create(&format_rules());
    assert_eq!(ledger.request_transfer(0, 1, START_MS), "ok");
    let assessments = Vec::from_iter((2..500).map(|nonce| ledger.assess_transfer(nonce, 0)));
    let TestLedger { ledger, directory } = ledger;
    execute_statements(
        &directory.path().join("ledger"),
        "CREATE TABLE fault AS SELECT generation FROM state;
         CREATE TRIGGER inject_fault BEFORE UPDATE ON state WHEN new.generation = old.generation AND (
             SELECT min(checkpoint.generation, second_checkpoint.generation) <= fault.generation
             FROM checkpoint, second_checkpoint, fault
         ) BEGIN SELECT raise(ABORT, 'fault'); END",
    );
    let (handle, result) = LedgerHandle::start_thread(ledger).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let mut has_failed = false;
    for assessment in assessments.into_iter().filter(|_| !is_closing) {
        let decide =
            move |ledger: &mut Ledger, _| ledger.authorize_transaction(&assessment, START_MS);
        has_failed |= runtime.block_on(handle.commit_decision(decide)).is_err();
    }
    assert_eq!(has_failed, !is_closing);
    drop(handle);
    result.blocking_recv().unwrap().unwrap_err();
    assert!(!directory.path().join("ledger-wal").exists());
    directory
}

#[test]
fn ledger_opens_after_the_merge_of_an_interrupted_checkpoint() {
    for is_closing in [false, true] {
        let mut ledger =
            TestLedger::open(interrupt_checkpoint(is_closing), &format_rules(), START_MS);
        assert_eq!(ledger.request_transfer(1, 10, START_MS), "denied");
        assert_eq!(ledger.request_transfer(1, 9, START_MS), "ok");
        ledger.ledger.close_file().unwrap();
        assert_eq!(fs::read_dir(ledger.directory.path()).unwrap().count(), 1);
    }
}

#[test]
fn link_of_an_interrupted_checkpoint_is_not_replayed_over_a_changed_ledger() {
    for (is_closing, statement) in [(false, "VACUUM"), (true, "DROP TABLE fault; VACUUM")] {
        let directory = interrupt_checkpoint(is_closing);
        let path = directory.path().join("ledger");
        execute_statements(&path, &format!("DROP TRIGGER inject_fault; {statement}"));
        let content = fs::read(&path).unwrap();
        let result = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).map(drop);
        assert!(fs::read(&path).unwrap() == content, "the start has changed the ledger");
        assert!(format!("{:#}", result.unwrap_err()).contains("is missing"));
        execute_statements(&path, "UPDATE state SET is_complete = 1");
        let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
        assert_eq!(ledger.request_transfer(1, 10, START_MS), "denied");
        assert_eq!(ledger.request_transfer(1, 9, START_MS), "ok");
    }
}

#[test]
fn files_of_an_interrupted_checkpoint_hide_no_later_loss_of_the_log() {
    let (original, copy) = (interrupt_checkpoint(true), tempfile::tempdir().unwrap());
    for entry in fs::read_dir(original.path()).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    let mut ledger = TestLedger::open(copy, &format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(1, 9, START_MS), "ok");
    let path = original.path().join("ledger");
    fs::copy(ledger.directory.path().join("ledger"), &path).unwrap();
    let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
    assert!(format!("{error:#}").contains("is missing"), "{error:#}");
}

/// Returns the result of a start after `sqlite3` has merged a log of format 1 into the upgraded ledger.
///
/// The main file has `row_count` transactions before that log, which can have an approval.
fn open_with_merged_log_of_format_1(row_count: u32, has_approval: bool) -> anyhow::Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let (path, log_path) = (directory.path().join("ledger"), directory.path().join("ledger-wal"));
    Ledger::create_file(&path).unwrap();
    let connection = rusqlite::Connection::open(&path).unwrap();
    let insert_rows = |count: u32| {
        let statements = format!(
            "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {count})
             INSERT INTO transactions SELECT randomblob(32), {START_MS}, json_quote(hex(zeroblob(300))) FROM numbers;
             REPLACE INTO spending VALUES ({START_MS} / 60000, 'ether', 'eip155:1/native/transfer', '1', '1', '1');"
        );
        connection.execute_batch(&statements).unwrap();
    };
    if row_count > 0 {
        insert_rows(row_count);
    }
    connection.execute_batch("PRAGMA journal_mode = WAL").unwrap();
    insert_rows(10);
    if has_approval {
        let statement = "INSERT INTO approvals VALUES (randomblob(32), 0, 1, x'', NULL, 0, '{}');
                         DELETE FROM approvals";
        connection.execute_batch(statement).unwrap();
    }
    let old_log = fs::read(&log_path).unwrap();
    drop(connection);
    let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(0, 9, START_MS), "ok");
    ledger.ledger.close_file().unwrap();
    fs::write(&log_path, old_log).unwrap();
    execute_statements(&path, "SELECT * FROM spending");
    Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).map(drop)
}

#[test]
fn merged_log_of_format_1_resets_no_limit() {
    for (row_count, has_approval) in [(0, false), (20, false), (1000, false), (1000, true)] {
        let result = open_with_merged_log_of_format_1(row_count, has_approval);
        let message = format!("{:#}", result.expect_err(&format!("{row_count} rows")));
        assert!(message.contains("has been merged into it"), "{row_count}: {message}");
    }
}

#[test]
#[should_panic(expected = "known issue: the merge yields an intact older ledger")]
fn merged_log_of_format_1_with_every_page_resets_no_limit() {
    let result = open_with_merged_log_of_format_1(0, true);
    assert!(result.is_err(), "known issue: the merge yields an intact older ledger");
}

#[test]
fn log_of_format_1_beside_a_newer_file_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (path, log_path) = (directory.path().join("ledger"), directory.path().join("ledger-wal"));
    Ledger::create_file(&path).unwrap();
    let connection = rusqlite::Connection::open(&path).unwrap();
    let statements = "PRAGMA journal_mode = WAL; INSERT INTO transactions VALUES (x'00', 0, '{}')";
    connection.execute_batch(statements).unwrap();
    let old_log = fs::read(&log_path).unwrap();
    drop(connection);
    let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(0, 10, START_MS), "ok");
    ledger.ledger.close_file().unwrap();
    fs::write(&log_path, old_log).unwrap();
    let error = Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err();
    assert!(format!("{error:#}").contains("together with its -wal file"), "{error:#}");
}

#[test]
fn start_needs_a_complete_checkpoint() {
    let TestLedger { ledger, directory } = TestLedger::create(&format_rules());
    ledger.close_file().unwrap();
    let path = directory.path().join("ledger");
    let reader = rusqlite::Connection::open(&path).unwrap();
    reader.execute_batch("BEGIN; SELECT * FROM transactions").unwrap();
    let observer = rusqlite::Connection::open(&path).unwrap();
    let start = std::thread::spawn(move || {
        Ledger::open_file(&path, parse_rules(&format_rules()), START_MS).unwrap_err()
    });
    while !start.is_finished() {
        let is_complete: bool =
            observer.query_row("SELECT is_complete FROM state", [], |row| row.get(0)).unwrap();
        assert!(is_complete, "a kill during the wait would leave a ledger that is refused");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    drop(observer);
    let error = start.join().unwrap();
    assert!(format!("{error:#}").contains("open read transaction"), "{error:#}");
    drop(reader);
    let mut ledger = TestLedger::open(directory, &format_rules(), START_MS);
    assert_eq!(ledger.request_transfer(0, 10, START_MS), "ok");
}
