# A node erased set-aside shares while their key was unrecoverable

**Found by** a model tester.

**Symptom.** After a salvage had replaced a share, the started node unlinked the set-aside file within 8 s, although the version that it held had one
share in the cluster. The file had the only copy of another version's third share: 10 of 10 keys were lost.

**Cause.** `can_erase_damage` accepted the state `recovered`. That means that no answering holder shows a higher version, and blank holders answer too.
The same condition guarded damaged records.

**Fix.** The node queries the holders of each key with a retained record. It erases the record only once a round has shown 3 shares of the settled
version that it holds. This only postpones an erasure.

`node salvage DIRECTORY --replace` also cleared the entry for each file of the source, so an obsolete set-aside file won. Taking the newest
made a second call undo the first, so it now takes every version of the source.

**Cost.** One query per retained key, and about a second more until the erasure.

**Tests.** `version_without_three_shares_does_not_make_damage_erasable` and `replacement_takes_every_version_in_a_directory`.
