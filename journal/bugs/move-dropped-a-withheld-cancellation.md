# A move to new nodes dropped a withheld cancellation

**Found by** a model tester, on real processes. All 5 holders had [verified a key's withheld cancellation](../lost-changes.md#verified-cancellations). The key moved to 5 new nodes, which erased it seconds after `layout retire`.

**Cause.** An erasure needs the confirmations of the holders in the active layouts. The retirement removed every holder that had the note, and the note does not spread.

**Fix.** A holder that withholds its confirmation for a key, and is not its holder in the newest layout, counts that key in `keys.awaiting_move`. So `layout retire` is refused, and names `key disable`, which ends the note.

**Argument.** The key is protected while a holder with the note is in an active layout. Each count above 0 blocks the retirement, also with a command of 0.2.0-alpha.4. The change only raises a count, so it permits no retirement and no erasure.
The count has the condition of the withheld confirmation, and ends with it. A holder that stays in the newest layout counts nothing, and still protects the key.

**Limit.** A retirement tolerates 2 holders that are stopped or have a stuck count. If only those have the note, it is lost with them, as with their disks.

**Cost.** The retirement waits for the cancellation. If fewer than 3 shares remain, `key disable` is refused, and the operators stop the drained nodes that have them.

| Other option | Why not |
|---|---|
| A holder with the note does not deal | Any 3 others deal |
| The note travels with the share | A new peer message |

**Test.** `withheld_cancellation_prevents_the_erasure_after_a_move_to_new_nodes` was the expected failure. It waited for the retirement to become possible, and now requires its refusal until the cancellation is in force.
