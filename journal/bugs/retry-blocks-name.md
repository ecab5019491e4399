# A retry of an interrupted creation blocked its name (V3)

**Found by** a model tester. Its script was lost, so the steps below are a reconstruction.

Two holders have committed a creation, 2 have prepared it, and the fifth is blank. The client repeats its request. The blank holder refuses the prepare round, so both
prepared shares are dropped, and the creation is `abandoned`. Every further retry failed with `version_conflict`.

**Cause.** A [release](late-restart-blocks-names.md) needs a holder that lacks the creation and has repaired no share since it started, because a repair suggests a restored disk.
A replacement fails that test until its next restart, however long ago it was rebuilt.

**Fix.** A process remembers up to 65,536 creations that it has prepared and then dropped without a commit, and is such a witness for each. Imports are excluded, since their attempts share a key ID.

**Argument (V1).** The proof that no confirmed key is erased does not use this condition, which only covers more than 2 faults. The new evidence is stronger than the old: the holder has had the share
in one process from its first write to its erasure, and never acknowledged a commit.

**A failed search.** 1,500 seeds of retries during random kills, partitions and replacements did not reach this state. 40 of them remain as `name_is_usable_after_retries_during_random_faults`.

Test: `interrupted_names::creation_that_its_retry_has_abandoned_frees_its_name`.
