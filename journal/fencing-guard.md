# The guard of a fencing, and salvage

## Problem

With 3 of 5 nodes merely stopped, 0.1.0 approved all 3 replacements without a warning, and 200 keys became unrecoverable. The
runbook then said to erase the old disks and destroy the keys, although copying one `shares` file restored them all.

## The guard (T8)

- **The first of the 3 approvals is refused, not the third.** A stopped node's disk is unknown, so only shares on live nodes
  count. That also covers blank replacements that answer but hold nothing.
- **The override is a record of the signed change.** As an option of `proposal submit`, one person could add it after the
  approvals. The record names no key count, because the count changes while a proposal waits.
- **An offline proposal is checked only at its submission.** This departs from T8, which refuses an unknown answer at both times.
  That made every offline proposal carry the override, which then disabled the check that can ask the nodes.
- **Nodes do not enforce it.** A merge must not depend on who is reachable at the time. So a fully approved change that is posted
  straight to a node skips the second check, and approvals that are submitted at the same instant do not see each other.
- **A removal has no check of its own.** It is refused while the node is in an active layout, and a retirement needs L4's count of
  0, without an override. The guard would add only a need for `inspect` whenever 3 nodes are drained.

## Salvage

Copying the file loses what the replacement has repaired or was dealt since, and needs the old sealing key for good. Approving the
old incarnation again would undo a fencing. So `node salvage` merges offline, with the rules of an entry: a settled version makes
lower ones obsolete, whichever side has it. It takes prepared versions only for a key of which the replacement has no settled one,
because a refresh drops them on purpose (V7). It ignores forwarding records, which could erase a share; peers supply them.
