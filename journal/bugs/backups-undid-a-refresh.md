# Backups from the middle of a dealing undid a refresh (V7)

**Found by** a model review. A corrupt holder withholds the certificate of a version that all have prepared. After a refresh, 3 holders are restored from backups with that version,
and it presents the certificate. The version settled, so its share was current again.

**Cause.** The holder that still had the refresh repaired the version, and confirmed it. Only a dealing checked that a version is later than the refresh.

**Fix.** An entry records that it gained an unsettled version by repair or salvage, above a settled resharing. Until its highest version settles, the holder confirms only versions that this process
has admitted in a dealing. It supersedes any other.

**Argument.** A settle certificate needs that holder's signature. It dropped or refused every version that was dealt before its refresh, so it can have one only by repair or salvage, which sets the flag in the
same write. The supersession is dealt from the committed version, is admitted like any other, and erases it. The rule withholds a signature and erases nothing, so V1 and R6 are unaffected.

**A second reader refuted that** on real nodes. A restored holder has the rival first, and repairs the refresh below it; 5 such restores in turn undid refreshes without a corrupt node. The first fix also missed
a holder that had only committed the refresh. The flag is now set in either order, and for a resharing in any stage (`recovery_notes_a_rival_above_a_resharing_in_either_order`).

**Wrong guess.** We had argued that no rule can help, because 3 restored disks have the key. They do, but their nodes are honest and erase those shares after the new dealing.

**Cost.** One more dealing if a holder misses a later refresh or move of a key and repairs it before it settles.

**Limit.** If no correct holder keeps the refresh, the disks equal those of a cluster in which it never happened. No fix exists for that.

Test: `stale_versions::backups_from_a_dealing_do_not_undo_a_refresh`.
