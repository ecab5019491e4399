# A key was erased although no node had its schedule during the waiting period

**Found by** a model tester. The connection failed between the commit of a schedule and its delivery. After the period, `key destroy` delivered both changes.
The key signed until then, and had no share 2 s later.

**Cause.** A schedule names only the end of its period. That the nodes have it in time was up to the CLI, and a certified entry bypassed that check.

**Fix.** Each node notes when it first sees a schedule (`cluster/schedule.rs`). The period is the time from the change's expiry to `not_before_ms`; the operators have signed both.
A holder votes for the erasure only once that period has passed since its own receipt. The receipt is stored with the cluster state, like the node's votes for the log.

| Node | Counts from |
|---|---|
| Any | its first tick as a serving node with the schedule. A schedule that arrives before its expiry therefore delays nothing |
| A replacement, a new node, or a backup from before the schedule | its own receipt |
| An upgraded node, for a schedule that it already had | its first start of this release |
| Before `finalize-upgrade` | its latest start, because 0.2.0-alpha.4 cannot read a receipt. The finalization stores the running counts |

**Argument.**

- An erasure needs a certificate, and a certificate 3 votes. If those are from holders of the erased version, 3 holders have refused to sign with it for a whole period, and the other 2 cannot sign. With 2 corrupt holders, one correct holder has.
  The first version of this argument lacked that condition, and [was wrong with two active layouts](successor-counted-the-period-for-holders.md).
- The rule only withholds votes, so nothing is erased that was kept before. Until a certificate exists, the key is repaired and moved, and a cancellation keeps it.
- A receipt follows its schedule in the same file. A lost, torn or restored file can only make a count start again.
- A holder needs no count of its own only if the signers are holders of its version. Damaged records need the certificate or the own count, because they can be shares.
- A clock that is behind at the receipt shortens that node's count, but never to before `not_before_ms`. One that is ahead delays its vote; a cancellation and a new schedule end that.
- **Mixed cluster.** A node of 0.2.0-alpha.4 votes without a count. The guard holds for each key with at most 2 such holders, since its certificate then needs an upgraded one.
  Three old holders can erase their 3 shares whatever the others do. No message changes.

| Option | Result |
|---|---|
| Each holder also waits for its own count before it erases | Every replacement would keep a repaired share of a destroyed key for another period |
| A new record with the period | Schedules of earlier releases lack it, and no command could use it before the finalization |
| A replacement takes its peers' receipts | A new message, and 3 peers' word is what their votes already are |
| An upgraded node trusts the schedules that it has | One of those can be the late one |

**Cost.** An erasure is up to one period later if 3 holders of the key were replaced, added or upgraded during its period. `node status` then shows the node waiting for itself.
A schedule of 0.1.0 has no expiry, and a period under 10 s ends before its expiry, so both count as 0. Each other schedule costs one write of the cluster state.

**Tests.** `erasure::holders_count_the_period_of_a_late_schedule_across_restarts`, `cancellation_within_the_period_of_a_late_schedule_keeps_the_key` and
`only_three_replacements_within_the_period_delay_an_erasure`; `receipt_of_a_schedule_survives_appends_and_rewrites` for the real files.
The first version of the first two had no log. Nodes then refuse an expired change, so nothing was erased with or without the fix.
