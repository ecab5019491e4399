# After a pause, a node lacked catalog rows for minutes

**Found by** a model tester. One of 12 nodes with 10,000 keys was paused for 6 s during creations. It then regained 0.7 rows per second. A full disk had the same effect.

**Cause.** Holders skip an unresponsive peer in their announcements. A pass hurried only after 3 new links, or for a page with 8 new rows, and scattered rows cause neither.
Also, 3 new links during a pass made only its remainder hurry, and not the next pass over the prefixes that it had already covered.

**Fix.** A node tells a peer that it has skipped once that peer is responsive again, and this counts like a new link. A failure of the catalog's files makes the next pass hurry too. The flag now lasts until a pass starts.

**Test.** `node_catches_up_after_a_pause_without_new_links_and_after_a_full_disk`.
