# `--discard-withheld` deleted a committed rotation

**Found** by a model tester on real nodes. It was a regression of [the fix for a lost rotation](lost-rotation-erased-a-cancelled-key.md), and was never released.

A lost rotation was withheld because it omits a cancellation that the nodes have. `cluster sync --discard-withheld` deleted it and the revocation after it, and exited with 0. The revoked client signed.

**Cause.** The search for changes that need their certificates covered only those behind a withheld entry, and not a rotation that is itself withheld.

**Fix.** It also covers a rotation that is withheld for an omitted cancellation, so the command refuses. A rotation that fails its own checks, or whose entry the operators have abandoned, can still be discarded.

**Test.** `lost_rotation_that_omits_a_cancellation_names_the_key` failed before the fix.
