# Signatures were late on slow links just after a bulk creation

**Found by** `scenarios/slow-rebuild.toml`, which failed 6 of 13 runs before its fault. The cause was unknown.

**Symptom.** With the scenario cut to its first 2 s, 7 of 8 runs had 5 to 39 late requests, of up to 664 ms. Those runs carried 1.6 to 3.5 MB
more than the one that passed, and the delay was proportional to that excess.

**Cause.** A holder announced all rows of the last second at its next tick. After 2,500 creations/s that is 450 KB from each of 5 nodes at
once, outside the window that paces the dealings. The phase of the tick decided how much was left when the load began.

**Fix.** A holder also announces whenever it has 256 rows, so the rows travel with their dealings. That costs one more frame per peer
for each 256 versions. Leaving out the peers that are holders would have saved all of it in a cell of 5, but would have changed K1.

**Test.** `signing_is_timely_on_a_slow_link_after_a_bulk_creation`, in which a request took 1.08 s without the fix.
With it, 8 runs of the shortened scenario had maxima of 10 to 74 ms, and the whole scenario passed its one run.
