# A failing audit device and a restart lost the events of returned signatures

**Found by** a model tester.

**Symptom.** Buffered writes succeeded and syncs failed. After a stop and a new mount, 246 of 300 returned signatures had no row, and `audit query` exited with 0.

**Cause.** The spill queue dropped a batch after its buffered write, and a signature that went ahead of only a sync spilled nothing. A start removed a replayed spill file before any sync.

**Fix.** A batch stays until a sync that follows its write has succeeded. All unsynced batches are spilled while the log is stalled, before any output that precedes the log, and at the stop.
A replayed file is removed after the next successful sync. The replay skips the events that the open file has.

**Cost.** A batch stays in memory for up to 5 s or 2 MiB. The healthy path makes no further system call.

**Rejected.** Spilling every batch until the log has synced the last spilled one never ends under load, because each sync leaves a later batch behind.

**Tests.** `written_batch_is_kept_until_its_sync`, `replayed_spill_file_stays_until_a_sync_succeeds` and `returned_signature_survives_each_failing_operation_with_a_thread`.

**The seeded test** in `audit_device.rs` starts a single and a lasting fault at each file operation of the nodes in turn, with a thread and with `io_uring`, whose submissions and completions both fail.
With the executable of a082da2f, and a genesis that this release accepts, it fails in its second round:

| Writer | Fault | Result | Bug |
|---|---|---|---|
| `io_uring` | All syncs fail, then a stop and a lost cache | Fewer than 3 logs have a returned signature | This one |
| Thread | All syncs fail during a rotation, then a restart | `sequence number is 26, expected 18`: the closed file lacks its end | [The closed file](restart-did-not-sync-the-closed-audit-file.md) |
