# One bad set-aside file stopped the work on all others

**Found by** model testers.

**Symptom.** After a restore job left a root-owned `shares`, the node kept both its set-aside files with 100 replaced shares, and reported
`retained_damage` 0. One set-aside file of another sealing key made `node salvage` merge nothing.

**Cause.** `examine_damage` and `read_share_files` returned at the first error, and the node noted the examination as done before it had succeeded.

**Fix.** A file that cannot be read or removed is one retained item. A salvage skips it, merges the rest and exits with 4; it still exits
with 2 if no file can be read. A failed examination is repeated. There is no cost.

**Tests.** `inaccessible_set_aside_file_is_counted_and_hides_no_other` and `salvage_continues_after_a_foreign_or_unreadable_file`.
