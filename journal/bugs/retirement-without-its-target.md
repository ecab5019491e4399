# A hidden creation settled beside its retry's key (L2)

**Found by** model reviews. A corrupt holder hides a creation until its layout is retired and the retry has created a key. A later layout has the original holders.
The first creation settled if two layouts shared a number, or if those holders received the later layout without the retirement.

**Cause.** The holders inferred the layout that the retirement had left active from layout numbers, and only from the retirement's own change.

**Fix.** A `retirement_target` record names that layout, and every later layout's change repeats all such records. An unsettled version is stranded if a target has other holders, or has not arrived.
The CLI refuses a new record unless it names the newest layout and comes with the retirement.

**Argument.** The record states what the retirement's check established: no honest node counted a key against the target. So a version that it strands was no confirmed key, as before.

[A later fix](layout-beside-a-retirement.md) covers a layout that is proposed without the retirement.

**Cost.** Such changes need nodes of 0.2.0-alpha.3. A layout's change grows by about 150 bytes per earlier retirement.

Tests in `stranded_creations`: `two_layouts_with_one_number_yield_one_key` and `layout_that_arrives_without_an_earlier_retirement_yields_no_second_key`.
