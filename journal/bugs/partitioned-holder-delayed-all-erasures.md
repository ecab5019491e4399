# One partitioned holder delayed all erasures until its restart

**Found by** a model tester, on real processes. It was a regression of [an unreleased fix](erased-holders-protected-no-restored-share.md).
All 5 holders had erased a key whose cancellation was withheld, and one had no peer links during `cluster sync`. Afterwards no other key was erased, and `layout retire` was refused, also after another `cluster sync`.

**Cause.** That holder saw 4 silent holders and marked the key. It cannot tell its own partition from 4 stopped holders, and only a restart removed the mark.

**Fix.** If the holder verifies the cancellation again while at most 2 holders are silent, the mark expires 30 s later. A verification with 3 silent holders makes it permanent again.

**Argument.** The repetition leaves the state of a first `cluster sync` with at most 2 silent holders, which sets no mark: 3 shares include one on a holder that the command reaches, and that holder protects the key.
The 30 s cover the command's concurrent requests, since it [also tries the nodes that missed its status query](overlapping-sync-ended-a-mark.md).

**Limit.** As with a first `cluster sync`, holders that have peer links and that the command cannot reach are unprotected. The erasures still wait until somebody repeats the command.

**Rejected.** Setting no mark without a responsive holder. One running holder would then not protect 4 stopped ones.

**Test.** `repeated_cancellation_ends_the_delay_by_a_holder_that_was_partitioned` failed without the fix, and so did the tester's script.
