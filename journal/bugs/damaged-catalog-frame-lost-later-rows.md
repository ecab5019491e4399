# A damaged frame of the catalog's log lost all later frames

**Found by** a model review of the catalog's files. One flipped bit in the first of 3 frames left none of 30 rows.

**Cause.** The replay stopped at the first frame that failed its checksum, as if it were a torn end, and then rewrote the log. That lost up to 65,536 rows, including acknowledged ones.

**It made no node claim completeness.** The log is replayed only when a process opens the files, which precedes its scan and its round. The node then lacks the rows like one with a restored catalog, and K3 counts it so.
But one sector cost as many rows as a deleted log, and these are the newest rows, which the fewest backups have.

**Fix.** The replay searches each following offset for the next intact frame, since a length can be damaged too. Every frame with a valid checksum has rows that this node had accepted, and any subset of those is a valid catalog.

**Test.** `damaged_frame_of_the_log_loses_no_later_frame`.
