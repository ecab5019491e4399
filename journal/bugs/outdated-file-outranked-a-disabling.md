# Offline schedules and enablings outranked a disabling, or skipped a waiting period

**Found by** a model review, and in two more forms by a model tester.

| Trigger, with `--offline` | Effect |
|---|---|
| A schedule and its cancellation, in a file that lacks a disabling | After `cluster sync`, the key signed |
| `key enable` twice, before a later `key disable` | The same |
| A schedule that a node first saw in its cluster file, after its waiting period | The shares were erased 5 s after a signature |

**Cause.** Only the step from `disabled` to `enabled` needed the nodes. A schedule and a redundant enabling raise the sequence number too.

**Fix.** Every schedule, and every enabling but a cancellation, needs the answers of a majority of the nodes. A cancellation then directly follows a
schedule that was made with the nodes' state, so it can at most tie with a disabling that a majority has, and loses that tie.

Nodes could instead ignore an expired schedule in their cluster file. After a restore of all disks, that would enable the keys that await destruction.

**Cost.** `key schedule-destruction` works offline only with `--propose`. `key disable` still works without any node.

**Limits.** A restriction that only a minority has stored can be outranked; its command exits with 4. Closing that needs records that name their
predecessors, from which released clients would derive another state ([merge-rules.md](../merge-rules.md)). A schedule stays in the file if its delivery fails on
every node directly after they answered, and a later start with that file still delivers it.

**Tests.** `cancelled_schedule_of_an_outdated_file_undoes_no_disabling`, `key_is_enabled_only_if_a_majority_of_the_nodes_answers`.
