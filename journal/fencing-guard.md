# The guard of a fencing, and salvage

## Problem

With 3 of 5 nodes merely stopped, 0.1.0 approved all 3 replacements without a warning, and 200 keys became unrecoverable. The
runbook then said to erase the old disks and destroy the keys, although copying one `shares` file restored them all.

## The guard (T8)

- **The first of the 3 approvals is refused, not the third.** A stopped node's disk is unknown, so only shares on live nodes
  count. That also covers blank replacements that answer but hold nothing.
- **The override is a record of the signed change.** As an option of `proposal submit`, one person could add it after the
  approvals.
- **An offline proposal is checked only at its submission.** This departs from T8, which refuses an unknown answer at both times.
  That made every offline proposal carry the override, which then disabled the check that can ask the nodes.
- **Nodes do not enforce it.** A merge must not depend on who is reachable at the time. So a fully approved change that is posted
  straight to a node skips the second check, and approvals that are submitted at the same instant do not see each other.
- **A removal has no check of its own.** It is refused while the node is in an active layout, and a retirement needs L4's count of
  0, without an override. The guard would add only a need for `inspect` whenever 3 nodes are drained.

## False refusals, and signed limits

The first guard asked each node which of its peers had shares, and distrusted every node that was ever replaced while it had an
unheard peer. After 4 replacements and a restart, it refused the next replacement for good. After a kill during dealings, it
refused 2 replacements in 7 of 16 runs, because a survivor that cannot hear 3 holders never completes its recovery.

| Option | Result |
|---|---|
| Trust a complete recovery, and inspect otherwise | Fixes the first case. The second would need a client key, which an ordinary replacement must not |
| Inspect every node for every approval | Exact, but needs a client key and 5 reports per key each time |
| **A node reports `has_settled_shares`; inspect only if 3 holders of a key lack that** | Chosen |

The first two were rejected by reasoning. A node that has not heard 2 holders can have overlooked only a key with at most 2
shares, which is lost already. So the guard no longer warns when 4 holders are blank and the fenced fifth has a last share.
`can-stop` and `cluster status` keep the stricter test, since they only report. That made them answer "unknown" after 4 replacements
and a restart without one node. The guard's test would hide a key whose last share is on that node, so a replacement now records in
`inventory-complete` that it has once heard every peer.

With 9 real nodes killed during a bulk refresh and 7
restarted, the old guard refused in 6 of 6 rounds, and the new one in none, with or without a client key.

The inspection counts each holder's own committed versions. A certificate needs the key record, which has the public key and
the chain code, so only a client with `read` receives it. Any other client counts unproved keys too, which can only refuse more.

The override first named no count, because counts change while a proposal waits. That made approvers sign a loss when keys
only waited for a stopped zone, and let an old approval cover a later, larger loss. It now names limits. One command assesses
once, or a fault between its proposal and its submission would refuse it despite the option.

## Salvage

Copying the file loses what the replacement has repaired or was dealt since, and needs the old sealing key for good. Approving the
old incarnation again would undo a fencing. So `node salvage` merges offline, with the rules of an entry: a settled version makes
lower ones obsolete, whichever side has it. It takes prepared versions only for a key of which the replacement has no settled one,
because a refresh drops them on purpose (V7). It ignores forwarding records, which could erase a share; peers supply them.
