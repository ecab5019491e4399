# `audit query` took a destroyed node's archive for its whole log

**Found by** a model review, and reproduced by the test below. With the archives of 3 replaced nodes, the query exited with 0, although the
files that were open on their disks were lost.

**Cause.** One checkpoint of an incarnation counted as its log. And only a directory's first checkpoint counted, so a replacement that continued
its predecessor's log counted as absent.

**Fix.** A node compresses only a file that has a successor. So a log that ends with a compressed file, which no directory continues, counts as
absent from its last checkpoint on. All checkpoints of a directory count.

**Rejected.** Counting every former log only up to its last checkpoint. The complete log of a node that crashed has no final line either, so no
set of files could then give exit code 0. An outdated or decompressed copy therefore looks like such a log, as any truncation of the tail does.

**Test.** `query_reports_three_replaced_nodes_whose_archives_lack_the_open_file`.

The same review suspected that a repeated request ID hides a signature. It does not: only identical items share a row
(`repeated_request_id_hides_no_other_key_payload_or_path`).

A model tester then lost the open files of 3 nodes without a replacement, by restoring backups: the query had 121 of 150 signatures and exited with 0. A later
checkpoint of the same incarnation now ends such a gap as a replacement does. Finding it reads the logs a second time. The test is
`query_reports_three_archives_whose_nodes_have_started_another_log`.

A further model tester let the restored nodes archive the same file names again, with `cp --backup=numbered`. The query skipped `audit-N.jsonl.zst.~1~`, had 150 of 303
signatures and exited with 0. It now reports each such name, except a node's own `.tmp` and `.changed-TIME` files (`query_reports_a_numbered_backup_but_no_temporary_file`).

**Limit.** A restore shows only if the query gets a file that was archived after the backup. A backup from after the last rotation truncates the open file, and the node
continues a valid chain from there, so the files equal those of a node that was idle. That tester had 150 of 153 signatures with exit code 0. Detection needs a copy of the
chain's head outside the node, which is a new stored format. The expected-failure test is `known_issues::query_reports_three_logs_restored_within_their_open_files`.
