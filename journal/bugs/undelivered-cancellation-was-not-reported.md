# An undelivered cancellation was not reported, and its key was erased

**Found** by a model tester on real nodes. It was a regression of [the fix for a lost rotation](lost-rotation-erased-a-cancelled-key.md), and was never released.

The backups had the destruction of one key, with a holder down. The restore lost the destruction of another key, a rotation, and the cancellation of the first.
`cluster sync` exited with 1 and named only the second key. The first was erased when the holder returned.

**Cause.** The warning covered only cancellations that fail their own checks. This one passed them, and waited for the rotation, which waited for the withheld destruction.

**Fix.** The warning no longer depends on the cause. After its delivery, `cluster sync` names each key that is scheduled or destroyed on the nodes although the merged state cancels that, and says to keep a holder stopped.
Other commands do so if a change is withheld.

**Open.** The cancellation is still not in force, so the key is erased if all holders run. The nodes accept nothing from the new operators before the rotation, and its certificate needs the withheld entry.
Delivering that entry [erased other keys](lost-rotation-erased-a-cancelled-key.md). A synchronization with a retired operator's key, or the repetition of the other `key destroy`, delivers the cancellation.

**Tests.** `undelivered_cancellation_of_a_restored_destruction_is_reported` failed before the fix, and runs both workarounds.
Expected failure: `lost_cancellation_of_a_restored_destruction_holds_behind_a_withheld_destruction`.
