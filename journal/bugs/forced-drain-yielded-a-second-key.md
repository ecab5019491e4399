# A forced drain beside a retirement gave one request two keys (L2)

**Found by** a model review. The threat model stated it as a limit, and no test showed it since the log had closed the committed case.

**Symptom.** A corrupt holder hides a creation in layout 1. One side of a partition retires that layout, and a retry creates a key in layout 2.
On the other side, the operators force a layout 3 that drains the retry's holders. The first creation then settles there.

**Cause.** [The wait for the holders of intermediate layouts](layout-beside-a-retirement.md) exempts drained holders, because a version that awaits a move blocks the retirement that removes them.
A committed layout follows its parents, so it brings an earlier retirement. A forced one does not.

**Fix.** The exemption does not apply while the node has a layout that no entry of its log lists.

**Argument.** The rule only postpones the confirmation of, or a dealing from, a version of a key that is not known to have settled. It erases nothing. Without the exemption, 3 holders of each intermediate layout answer, and
the earlier argument applies: one is correct, and either brings the retirement or creates nothing more in its layout. Once an entry lists the layout, the node has that entry's ancestors.

**Cost.** An interrupted creation that two layouts overtake waits if the second is forced and drains 3 silent holders of the first. It blocks `layout retire` until an entry lists the forced layout, or
all but 2 of those holders return or are replaced. Settled keys never wait.

**What no fix covers.** In a fork, or before entry 0, the holders see the same as in a run in which the drained nodes are dead and nothing was retired. There the creation may be a confirmed key, and must move (P6).
Refusing "a layout that was proposed without the retirement" was a wrong guess: the nodes that would have to refuse it lack the retirement.

**Tests.** `forced_drain_that_is_concurrent_with_a_retirement_yields_no_second_key`, and `creation_waits_for_drained_holders_only_behind_a_forced_layout` for the cost.
