# A refused client still filled the audit volume

**Found by** a model review of [the quota](client-filled-audit-volumes.md).

**Cause.** The count of a refused client decayed, so it got 63% of the rest each day.

**Fix.** An exhausted count does not decay.

**Cost.** A client that is refused stays so until space is freed or the node restarts. A single steady client thus stops a day before the volume is full.

**Not fixed.** A client that slows down to stay below its quota still fills the volume over weeks, and each restart gives a flood half of the rest. The first
is ordinary use of a finite volume: a rule that refuses it also refuses the main client of a cluster, with months of space left. The forecast alerts 7 days ahead.
`known_issues::client_that_stays_below_its_quota_leaves_space` shows it.

Moves are not refused. Only operators cause them, once per key and layout, and a drain of dead nodes must not wait for a quota.

**A failed attempt.** `one_client_cannot_use_the_audit_space_of_another` fails with 256 KiB of space, because a refusal follows the write. Keeping a
quarter of the last file in reserve failed in 4 of 10 runs that shared 4 cores: up to 170 KB were admitted during the lag, and the smaller quota also refused other clients.

**Test.** `flood_of_a_month_leaves_the_space_of_its_first_refusal`.

**Open.** A restart resets the counts, so a flood gets half of the remaining space again (`exhausted_account_stays_exhausted_after_a_restart`, an expected
failure). A fix needs a new stored file, or a start that reads a day of the log, which is up to 7 GB. Neither was built.
