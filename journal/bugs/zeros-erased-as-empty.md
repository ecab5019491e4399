# Records that read as zeros were erased

**Found by** a model tester.

**Symptom.** Two disks are lost, and a third reads its record pages as zeros for a while. The operator salvages an older backup of that
node. When the device works again, the next start erases the newer shares, and 40 of 40 keys are lost.

**Cause.** The store never reuses zeros, but only its allocator knew that they can be a record. Four other decisions took them for empty space:

- The salvage set the share file aside only for damage. Its obsolete shares got higher sequence numbers than the hidden records.
- A set-aside file was unlinked although it had zeros.
- Quarantined blocks that later read as zeros were erased with the record before them.
- The header and the sequence reservation were written into a first page that read as zeros, where 0.1.0 stored records.

**Fix.** Zeros count as damage in all four. A source of a salvage that has zeros gives exit code 4.

**Cost.** Releases up to 0.2.0-alpha.1 left zeros in free space. Such a file, once set aside, stays until `node erase-damage` and is counted in
`retained_damage`, and its salvage exits with 4. A start with a zeroed first page adds 4 KiB. We suspected that large batches leave zeros
too; `large_batches_leave_no_zeros` shows that they do not.

**Tests.** `salvaged_share_does_not_erase_a_newer_one_that_reads_as_zeros`, `set_aside_file_with_zeros_is_kept`,
`zeros_are_not_erased_with_the_record_before_them` and `first_page_that_reads_as_zeros_is_not_written`.

## Every place that overwrites or unlinks a share

| Place | Removes | What it knows |
|---|---|---|
| `commit_records` | The loaded record of a key | Its successor or tombstone is synced. A page with damage, or with a record that could not be moved, waits |
| `load_index` | The lower sequence number of a key | Both records authenticate, and the file is synced. The higher one was written by a node that held or had repaired the key, or by a salvage that saw neither damage nor zeros |
| `write_batch`, after a failure | The records of that batch | They were never acknowledged |
| `write_run`, `grow_file` | Free blocks | They read as the free pattern, or lie past the end of the file |
| `erase_whole_pages` | An unreadable page | All its blocks are free or obsolete |
| `scrub_slice` | A record in free space | It is not newer than the loaded one |
| `rewrite_entries` | A record that the scrub found damaged | The copy in memory has just been verified |
| `load_slot_file`, `reserve_sequences` | Block 0 | The first page has no record and no damage, and does not read as zeros |
| `erase_superseded_damage` | Damaged records; set-aside files | The node has recovered or moved each key, or all holders confirmed its destruction. The file has no zeros and nothing unidentified |
| `rewrite_file` | The names `shares` and `shares.new` | Their files have a set-aside name. After an error, `shares.new` has only copies from memory |
| `erase_all_damage` | All damage and zeros | The operator passed `--accept-key-loss` |
| `insert_version`, `set_successor` | Older versions | A settle certificate (V1) |
| `drop_prepared_versions` | Versions without a certificate | V7 |
| `write_entry` | A destroyed key | `journal/bugs/erasure-despite-cancellation.md` |
| `salvage_shares` | Nothing | It sets the share file aside before it replaces a share |

Two misreads remain undetectable, as `docs/internals/storage.md` says: an earlier content of a block, and zeros in only a part of a page.

## Every place that overwrites or unlinks an audit file

| Place | Removes | What it knows |
|---|---|---|
| `AuditFile::compress` | The plain form | The durable compressed form starts with it (`journal/bugs/audit-file-in-two-forms.md`) |
| `process_closed_files` | The form that the archive command received | The command exited with 0 |
| `rotate_file`, `AuditLog::open` | The oldest files | `audit.max_file_count` is set |
| `OpenFile::resume` | The last line | It is incomplete. The `restart` line counts its bytes |
| `append_lines` | The bytes of a failed write | Its events stay queued |
| `OpenFile::rewrite_file` | The name of the open file | What it named is kept as `.changed-TIME` |
| `OpenFile::create` | Nothing | Its sequence number follows the newest file, unless files are restored under a running node |
