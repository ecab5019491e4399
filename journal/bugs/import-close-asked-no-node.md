# `import close` reported an erasure without asking a node

**Found by** a model tester, with two smaller faults. All three were regressions of fixes in this release, and were never released.

| Symptom | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| After `import cancel --offline`, or beside a paused node, `import close` said that every node had erased its import key. The holders still decrypted the dealings | It returned as soon as the command's own state had the cancellation | It asks every node, and counts a node's refusal of a cancelled import as its confirmation | `close_of_a_cancelled_import_needs_the_answer_of_every_node` |
| After a holder's restart, `import run` aborted if a dealing file was a pipe | Each pass opened the files again. The test hid that by replacing its FIFO with the file | Each file is read once, and stays in memory | Both `run_stops_sending_the_keys_*`, which now delete the FIFO |
| With an unwritable cluster file, a command said "the nodes have the change" although 3 of 5 were down | That error precedes the delivery's | It says that the change was sent. The report names the nodes that have it | None; only the wording changed |
