# Checks that could not fail

A model review planted three defects in one build: `File::sync_writes` did nothing, helpers logged their repair contributions,
and every repair raised an alarm. `leak-scan.toml --scan` passed with 480 alarms, and the log gave 480 exact shares. A second
experiment stopped all 5 nodes of a remote test for 3 s, which made 318 of 788 requests late, and `remote merge` passed.

## Observing syncs

SIGKILL keeps the page cache, so a kill cannot show a missing sync. The harness has to know what was synced.

| Option | Why not |
|---|---|
| Record synced ranges in `StorageFile`, in the tap build | It trusts the abstraction under test, and tests another executable |
| A FUSE file system, `dm-flakey` or a virtual machine | Needs root or a device, which the harness otherwise does not |
| `ptrace`, or seccomp with a supervisor | Nodes are not dumpable, so a supervisor without root cannot resolve their descriptors |
| `LD_PRELOAD`, copying the whole file at each sync | A share file has megabytes, and is synced for every batch of writes |
| `LD_PRELOAD`, copying the ranges that `pwrite64` and `ftruncate64` changed | Chosen |

Only the last was built. It needs no code in the product. Its errors are on the safe side: a sync through a raw system call is
not seen, so its data is discarded and the run fails. The copy follows the real call, so a kill during a sync loses that batch.
The first sync of a file in each process copies all of it, because it also covers what a killed predecessor left in the cache.

## Secrets of a link

The tap names each frame's link, and the harness decodes the frames with the product's types. A contribution or sub-share
belongs to the first pair of nodes whose frames carry it, so a relayed or broadcast one is a leak on the second pair. A planted
one replaces the secret in a copy of a real frame and passes through the same decoder. Building such a frame from its fields
would break with each change of a message.

The client is the harness itself, which used to unseal every store before the load. With `--scan` it now copies the sealed
files, takes its own memory image after the load, and unseals only then. A separate client process would have needed a second
path for the history.

## Alarms

They are read from the nodes' logs. The audit log is written in batches, is lost with the disk, and may summarize events; a
status shows only the running process. The log is rate-limited too, but that cannot hide the first alarm. A first version had a
table of the alarms that each action explains. It stayed empty, since no action is a cause for one, and was removed.

## Result

`survives_power_loss_without_a_leak_or_an_alarm` has no latency limit, and its power loss waits for the end of a recovery.

| Mutation | Violations in one run |
|---|---|
| `store-skips-fsync` | 85 `reported_share_missing`, 374 `share_changed`, 101 `not_converged`, 23 `request_failed` |
| `helper-logs-contributions` | 261 `leak` |
| `repair-raises-false-alarms` | 84 `unexpected_alarm` |

`fails_a_stall_of_the_whole_cluster_unless_it_is_declared` repeats the second experiment.
