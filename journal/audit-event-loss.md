# Audit events that were lost or went unnoticed

Five known issues remained after signatures began to wait for their sync. Three are closed, and two are limits.

## A kill during a stall

After 100 ms a node signs ahead of its log, because 3 stalled volumes must not stop a key (P4). Those events were only in the process's memory.

| Option | Verdict |
|---|---|
| Write every event to a file in memory first | A system call per turn on the signing path, also without a fault |
| Let the audit thread copy them | That thread is the one that blocks |
| A second thread | Outputs would wait for one more wake-up, and for one more timeout |
| The data directory | By default it is on the stalled volume |
| **The event loop copies overdue batches to the runtime directory** | Chosen. Without a stall it costs one reference count per turn |

The copy precedes each output that goes ahead of its write: both use the same timeout and the same `now`, and the oldest unwritten batch is at least
as old as the oldest unwritten release. A kill between a write and the removal of its copy repeats events, which `audit query` joins to one row.

The first design had one file, removed when the log had caught up. A volume whose writes take 150 ms never catches up, so files end at 1 MiB.

`/dev/shm` is shared between users. Names are random, and a start reads only its own user's regular files. The prefix is a hash of the cluster ID and
the audit directory, not of the incarnation, so a replacement that continues the log takes the events too.

## A power loss during a stall of all signers

No storage works, so a node can only sign without a durable record, or refuse. The default follows P4. `audit.on_stall = "refuse"` waits 3 s, the
time after which a log counts as stalled, and then drops the output. With the default 100 ms, a volume with syncs of 150 ms would never sign.
Without a timeout, a part could leave minutes after a freeze.

## A restored log

A prefix of a hash chain verifies. Only someone else's memory shows that there was more. Each node sends a checkpoint to its cell peers once it is
durable; an unsynced one could vanish in a power loss and cause a false report. It sends only checkpoints that cover new releases, or idle
nodes would log each other's logging for ever. A peer logs the latest once a minute: at most 47 lines of about 450 bytes, or 30 MB a day beside 21 GB.

The query cannot keep all 17,000 daily checkpoints of each log. A restore always ends a process, so it keeps only the range of times and
sequence numbers of each process. A logged checkpoint outside all ranges is missing. A restored log that never ran again equals an early copy,
so both are reported, with the `--until` that the logs cover.

A model review found that the restored node's next checkpoint replaced the one that its peers had not yet logged, which hid a restore of the last minute.
A peer now also keeps the last checkpoint before a restart (`peer_logs_the_last_checkpoint_before_a_restart`). It first kept one per minute, to bound what a corrupt peer can cause,
so a restore after another restart went unnoticed (`peer_logs_the_last_checkpoint_before_a_second_restart`). Any fixed count has that gap. Now each process's last checkpoint is logged
under the budget of S6. Beyond the budget, the query takes the period of the `summary` as missing, so a crash loop gives exit code 4 instead of a silent gap.

Limit: if all logs of a cell are restored to one instant, nothing remembers the rest.

## The quota

Counts were in memory. Reading them back from the log would take a day of files, up to 7 GB. They go to a file each minute, at each change
of the exhausted accounts and at the stop. It is not synced, because that would delay the audit thread; a power loss can reset it, with a warning.

A client below its quota still fills a finite volume that nothing frees. The alternatives are deleting events or refusing an honest client,
and `node preflight` and the alert ask for an archive command or a retention.
