# A cancelled destruction erased the key

**Found by** a model review of the governance fixes. It was documented as an exception to P10, and the simulator excused it.

**Symptom.** Two holders store `key enable`. The destruction that was approved before it reaches the other three, which erase
their shares. The key is lost, although every node later shows it as enabled.

**Cause.** A node erased once a majority of its cell had announced its state. That evidence was partial, since a holder outside the
majority could have the cancellation. It was also old: a heartbeat counted for as long as its link existed, up to 15 s after a
partition, and even if it was sent before the waiting period ended.

**Fix.** `link/erasure.rs`. A node erases only if every holder in every active layout, and still a majority of its cell, has sent a heartbeat that

- has the node's own state tag, and no omitted key status;
- was sent after the waiting period had ended by the sender's clock;
- echoes a local time of the last 5 s. The time of arrival proves nothing after a pause.

Holders in other cells are dialed for it. Until then the key is repaired and moved like a disabled one. Before, it was frozen, which
with the new rule would have left a replacement incomplete, and a drained node unretirable, while one holder is dead.

**Argument.** A cancellation changes the tag, or suppresses it if a rotation omitted it, and a node never drops a change. So a
correct holder that has stored a cancellation sends no heartbeat that matches a state in which the key is destroyed. A share is therefore
erased only if each correct holder had the approved destruction, with its period ended and no cancellation, at most 5 s earlier. At that
point `key enable` is refused as too late. The earlier condition still applies, so nothing is erased that was kept before.

**Cost.** One dead, unreachable or corrupt holder delays the erasure until it answers, is replaced or is removed. So does a holder whose clock is
behind. The line `waiting` of `node status` names it. The key signs nothing meanwhile.

| Rejected | Why |
|---|---|
| Only the holders that are connected | The holder with the cancellation is the one that is cut off |
| Every member of the cell | Any of 12 nodes could delay every erasure |
| The old majority for the decision not to repair | A replacement would report `complete` without a share that a cancellation revives |

**Tests.** In `keymend-sim/tests/rules/governance.rs`, `cancellation_on_one_holder_prevents_every_erasure`,
`cancellation_in_the_last_seconds_of_the_waiting_period_prevents_the_erasure`, `heartbeat_from_before_a_pause_permits_no_erasure` and
`erasure_waits_for_a_dead_holder_until_it_is_replaced` failed before the fix. The first replaces a test that expected 2 erased shares.
The random simulation now fails on an erasure unless every honest holder had the destruction without the cancellation in the preceding 5 s.
