use keymend_protocol::{KeyId, NodeId};

use super::*;
use crate::SealingKeySource;

#[test]
fn steady_events_are_written_in_at_most_100_batches_per_second() {
    let (directory, address) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 0).into());
    let sealing_key = SealingKeySource::File(PathBuf::new());
    let config = Config::new(
        NodeId(1),
        PathBuf::new(),
        directory.path().into(),
        address,
        address,
        sealing_key,
    );
    let (key, (events, _receiver)) =
        (SigningKey::from_seed(&[1; 32]), EventSender::create_channel());
    let mut writer =
        AuditWriter::start_thread(&config, key, events, Arc::new(Metrics::new())).unwrap();
    let count_events = || {
        let files = keymend_store::audit::list_log_files(&config.get_audit_directory());
        let texts =
            files.into_iter().flatten().flat_map(|file| std::fs::read_to_string(file.get_path()));
        texts.map(|text| text.matches("erased").count()).sum::<usize>()
    };
    let mut write_event = |expected_count| {
        writer.record_event(0, AuditEvent::Erased { key_id: KeyId::MIN });
        writer.submit_events();
        let deadline = Instant::now() + Duration::from_secs(60);
        while count_events() < expected_count {
            assert!(Instant::now() < deadline, "event {expected_count} is not written");
            thread::sleep(Duration::from_micros(200));
        }
    };
    write_event(1);
    let start = Instant::now();
    (2..=52).for_each(write_event);
    assert!(start.elapsed() >= Duration::from_millis(500), "51 batches in {:?}", start.elapsed());
}

/// Only a rotation lets the command archive the open file, and a refusal would prevent it.
#[test]
fn quota_applies_only_while_no_archive_command_keeps_up() {
    let directory = tempfile::tempdir().unwrap();
    let mut thread = AuditThread::new(
        directory.path().to_owned(),
        AuditOptions { min_free_bytes: 0, ..AuditOptions::default() },
        SigningKey::from_seed(&[1; 32]),
        Arc::default(),
        EventSender::create_channel().0,
        Arc::new(Metrics::new()),
        mpsc::channel().0,
    );
    thread.write_lines(false, false).unwrap();
    thread.usage.add_event(AuditAccount::Dealings, usize::MAX / 2);
    thread.health.log_bytes.store(u64::MAX / 2, Relaxed);
    for is_archiving in [false, true] {
        thread.health.is_archiving.store(is_archiving, Relaxed);
        thread.update_capacity(false);
        assert_eq!(thread.exhausted_accounts.is_empty(), is_archiving);
    }
}
