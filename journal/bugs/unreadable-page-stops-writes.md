# An unreadable page stopped all writes until a restart

**Found by** a model review, and then reproduced on the simulated file.

**Symptom.** A page becomes unreadable while the node runs, and its record is replaced before a scrub has seen it. Every later batch fails.

**Cause.** The erasure wrote only the record's blocks. The kernel reads a page before it writes a part of it, so that write failed, and
each batch begins with the pending erasures.

**Fix.** After a device error the store overwrites the whole page, if all of it is free. Otherwise it defers the erasure, counts it in
`retained_damage` and retries it with each batch, which costs one failing read each time.

**Test.** `page_that_becomes_unreadable_stops_no_later_write`.
