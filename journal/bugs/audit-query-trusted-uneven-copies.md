# `audit query` exited with 0 after a start on uneven copies

**Found by** a model tester, in two ways.

| Steps | Missing rows, with exit code 0 | Cause | Fix |
|---|---|---|---|
| The nodes start on copies whose `.ring` was read after the log | 713 of 907 | The start tested only whether the ring exists, and then replaced it | It compares the ring's last synced event with the times in the open file, as a reader does, and writes the [same mark](start-hid-a-missing-audit-ring.md) |
| The nodes start without their rings, and the query also gets an earlier copy of the idle logs | 30 of 30 | Any directory with the same last checkpoint and a ring cancelled the mark | Nothing cancels it |

The start reads only the open file. A rotation begins that with a checkpoint, whose time follows all earlier events unless the clock has stepped back. Such a step can cause a false mark.

**Rejected.** Letting a ring cancel the mark if it has an event after that checkpoint. A copy from between two signatures has one too. No file shows that a ring is the last state of its process.

**Cost.** After 3 marked starts, the original directories add their rows, but the exit code stays 4 for that period. Each start reads the ring once more.

**Limit.** Before the start, a log without its ring and an earlier copy with one equal a partial copy of a live directory and that directory. The result is that of [the earlier copy alone](audit-query-misses-restored-and-omitted-logs.md).

**Tests.** The last step of `query_reports_three_copies_without_their_rings_or_ends`, and `earlier_copy_does_not_hide_a_start_without_the_ring`.
