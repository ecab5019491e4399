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
    let log_bytes = thread.health.log_bytes.load(Relaxed);
    drop(thread);

    let mut thread = open_audit_thread(directory.path(), usable_bytes);
    thread.health.log_bytes.store(log_bytes, Relaxed);
    thread.update_exhausted_accounts(usable_bytes);
    assert!(thread.exhausted_accounts.contains(&AuditAccount::Dealings));
}
