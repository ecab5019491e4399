# A layout that was concurrent with a retirement yielded a second key (L2)

**Found by** a model review. A corrupt holder hides a creation in layout 1. One side of a partition retires that layout, and a retry creates a key in layout 2. The other side gets a layout 3
that was proposed without the retirement, and the first creation settled there.

**Cause.** The original holders confirmed the creation without asking layout 2, although a new creation would have had to.

**Wrong guess.** We had argued that each side must create its key, so that only an agreement on the order of changes could help. The second side knows layout 2, and can wait for it.

**Fix.** Unless the key is known to have settled, a holder confirms a version, or deals from it, only after 3 holders in each layout between its own and the newest have answered a query in the present cluster state.

**Argument.** The retry's key needs all 5 holders in its layout to have the retirement, and one of the 3 is correct. Its answer brings the retirement (T3), which strands the first creation. If it has none,
it now knows the later layout, and prepares nothing more in its own. The rule only postpones a signature or a dealing.

**Cost.** A creation that 2 layout changes overtake waits for one query, or for those holders.

**Limit.** A version that awaits a move does not wait for drained holders, because it blocks the retirement that removes them. Expected failure: `drain_that_is_concurrent_with_a_retirement_yields_no_second_key`.

**Test.** `stranded_creations::layout_that_is_concurrent_with_a_retirement_yields_no_second_key`.
