# The waiting period of a destruction ran while it was a proposal

**Found by** a model tester. A schedule with `--waiting-period 20s` waited 21 s in a proposal file. `key destroy` then erased the shares
0.8 s after the key's last signature.

**Cause.** The record names an absolute end, which the command computed when it built the proposal.

**Fix.** The end is the proposal's expiry plus the period (`approval/schedule.rs`). Nodes accept only a submission from before the expiry,
and the CLI delivers an undelivered change only before it, so the whole period follows the delivery. Nodes already enforce the end, and no
format changes. A proposal of an earlier release whose period ends before its expiry is refused, and so is the adoption of a schedule that
fewer than 3 nodes report as omitted.

| Rejected by reasoning | Why |
|---|---|
| Count from the submission signature | It is outside the digest, so nodes can hold different ones, and an offline submission precedes its delivery by days |
| Each node counts from its own receipt | A new stored value, and a replacement would repair a destroyed key for another period |

**Cost.** An erasure is 5 minutes later, or 7 days with `--propose` or `--offline` unless `--expires-in` is shorter. A period under 10 s
that the same command delivers still begins when the change is built, since a status query can take longer than that.

**Test.** `effects::waiting_period_follows_the_last_time_at_which_its_schedule_can_be_delivered`.
