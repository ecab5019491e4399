use std::path::Path;

use keymend_protocol::{KeyId, NodeId};

use super::*;

fn open_audit_thread(directory: &Path, max_file_size: u64) -> AuditThread {
    let mut thread = AuditThread::new(
        directory.to_owned(),
        AuditOptions { min_free_bytes: 0, max_file_size, max_file_count: None },
        SigningKey::from_seed(&[1; 32]),
        Arc::default(),
        EventSender::create_channel().0,
        Arc::new(Metrics::new()),
        mpsc::channel().0,
    );
    thread.write_lines(false, false).unwrap();
    thread
}

/// Only a rotation lets the command archive the open file, and a refusal would prevent it.
#[test]
fn quota_applies_only_while_no_archive_command_keeps_up() {
    let directory = tempfile::tempdir().unwrap();
    let mut thread = open_audit_thread(directory.path(), AuditOptions::default().max_file_size);
    thread.health.usage.lock().add_event(AuditAccount::Dealings, usize::MAX / 2);
    thread.health.log_bytes.store(u64::MAX / 2, Relaxed);
    for is_archiving in [false, true] {
        thread.health.is_archiving.store(is_archiving, Relaxed);
        thread.update_capacity(false);
        assert_eq!(thread.exhausted_accounts.is_empty(), is_archiving);
        assert_eq!(thread.metrics.audit_remaining_days.get() > 0, is_archiving);
    }
}

#[test]
fn exhausted_account_stays_exhausted_after_a_restart() {
    let (directory, usable_bytes) = (tempfile::tempdir().unwrap(), 4096);
    let mut thread = open_audit_thread(directory.path(), usable_bytes);
    let recipients = [1, 2, 3, 4, 5].map(NodeId);
    thread.unwritten_lines.extend((0..1000).map(|version| {
        let event = AuditEvent::Dealt { key_id: KeyId::MIN, version, layout: 1, recipients };
        Line::from_event(&TimedEvent { time_ms: u64::MAX, event })
    }));
    thread.write_lines(true, true).unwrap();
    thread.update_exhausted_accounts(usable_bytes);
    assert_eq!(thread.exhausted_accounts, [AuditAccount::Dealings].into());
    drop(thread);

    let mut thread = open_audit_thread(directory.path(), usable_bytes);
    thread.update_exhausted_accounts(usable_bytes);
    assert!(thread.exhausted_accounts.contains(&AuditAccount::Dealings));
}

#[test]
fn volume_that_cannot_be_measured_keeps_its_quota() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("audit");
    let mut thread = open_audit_thread(&directory, 4096);
    thread.health.usage.lock().add_event(AuditAccount::Dealings, 100_000);
    thread.health.log_bytes.store(100_000, Relaxed);
    thread.update_capacity(false);
    std::fs::remove_dir_all(directory).unwrap();
    thread.update_capacity(true);
    assert_eq!(thread.exhausted_accounts, [].into());
}

#[test]
fn events_of_changes_and_keys_start_a_sync() {
    let directory = tempfile::tempdir().unwrap();
    let mut thread = open_audit_thread(directory.path(), 1 << 20);
    let (sync_sender, jobs) = mpsc::channel();
    thread.sync_sender = sync_sender;
    let change = keymend_protocol::ChangeDigest([0; 16]);
    let alarm = keymend_protocol::Alarm::LogFork { index: 0 };
    for (event, delay, expected_count) in [
        (AuditEvent::Erased { key_id: KeyId::MIN }, KEY_SYNC_INTERVAL, 1),
        (AuditEvent::ChangeAccepted { change, operators: Vec::new() }, Duration::ZERO, 1),
        (AuditEvent::Alarm { alarm }, KEY_SYNC_INTERVAL, 0),
    ] {
        thread.unwritten_lines.push(Line::from_event(&TimedEvent { time_ms: 0, event }));
        thread.write_lines(false, false).unwrap();
        (thread.needs_sync, thread.pending_sync) = (false, None);
        thread.sync_started_at = Instant::now() - delay;
        thread.start_sync().unwrap();
        assert_eq!(jobs.try_iter().count(), expected_count);
    }
}

/// R10
#[test]
fn probe_writes_to_an_idle_log() {
    let directory = tempfile::tempdir().unwrap();
    let mut thread = open_audit_thread(directory.path(), 1 << 20);
    thread.write_lines(true, true).unwrap();
    let path = keymend_store::audit::list_log_files(directory.path()).unwrap()[0].get_path();
    let measure_log = || std::fs::metadata(&path).unwrap().len();
    for needs_probe in [false, true] {
        let byte_count = measure_log();
        thread.health.needs_probe.store(needs_probe, Relaxed);
        thread.write_lines(false, false).unwrap();
        assert_eq!(measure_log() > byte_count, needs_probe);
    }
}

#[test]
fn replayed_spill_file_stays_until_a_sync_succeeds() {
    let (directory, runtime_directory) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut thread = open_audit_thread(directory.path(), 1 << 20);
    let (sync_sender, _jobs) = mpsc::channel();
    let path = runtime_directory.path().join("spill");
    std::fs::write(&path, "{}").unwrap();
    (thread.sync_sender, thread.spilled_paths) = (sync_sender, vec![path.clone()]);
    for has_succeeded in [false, true] {
        thread.write_lines(true, false).unwrap();
        thread.start_sync().unwrap();
        assert!(path.exists());
        thread.finish_sync(has_succeeded);
    }
    assert!(!path.exists());
}

#[test]
fn first_checkpoint_of_a_resumed_log_is_announced() {
    let directory = tempfile::tempdir().unwrap();
    for expected in [false, true] {
        let thread = open_audit_thread(directory.path(), 1 << 20);
        assert_eq!(thread.unsynced_checkpoint.is_some(), expected);
    }
}

/// An event waits for the sync in flight, and then for its own.
#[test]
fn stall_counts_the_age_of_the_oldest_event() {
    let (health, start) = (Health::default(), Instant::now());
    *health.pending_since.lock() = Some(start);
    let is_stalled =
        |age_s| health.is_stalled(start + Duration::from_secs(2), Duration::from_secs(age_s));
    assert_eq!([2, 4].map(is_stalled), [false, true]);
}

#[test]
fn archive_command_that_frees_no_space_does_not_extend_the_forecast() {
    let directory = tempfile::tempdir().unwrap();
    let free_bytes = count_free_bytes(directory.path()).unwrap();
    for (previous_free_bytes, expected_days) in [(1, MAX_REMAINING_DAYS), (100 * free_bytes, 0)] {
        let mut thread = open_audit_thread(directory.path(), 1 << 20);
        thread.health.is_archiving.store(true, Relaxed);
        thread.growth_rate.add_events(1, free_bytes as usize);
        thread.health.free_bytes.store(previous_free_bytes, Relaxed);
        thread.update_capacity(false);
        assert_eq!(thread.metrics.audit_remaining_days.get(), i64::from(expected_days));
    }
}
