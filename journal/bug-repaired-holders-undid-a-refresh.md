# Holders that had repaired a restored version undid a refresh (V7)

**Found by** a model review of [the previous fix](bug-settled-backups-undid-a-refresh.md), on real nodes. The only holder of a refresh was down while backups brought back an earlier, higher version.
The other holders repaired that version, or got its certificate. On its return, the holder erased the refresh.

**Cause.** The holder objected only if an answer proved the version earlier. Those holders had stored their start time, which is only an upper bound.

| Option | Result |
|---|---|
| A repair takes the lowest time in the answers | Not built. Repairs of ranges and from listings carry no time, and a corrupt holder could backdate a repaired refresh |
| Wait for a holder with an exact time | Not built. There may be none |
| Object unless the version is proved later | Chosen |

**Fix.** A holder stores a time only for a version that its process has prepared in the dealing. Any other time is 0, which means unknown. A holder that repairs a settled version above a
settled resharing keeps the resharing and deals again, unless 3 holders each show one of two things: a time that is not before the known time of its resharing, or that their present process has stored a time.

**Argument.** Let V be dealt before the confirmed refresh R, rank above it, and come back from backups. Let H be a correct holder of both that has R settled. H dropped or never had V when it confirmed R, so it gets V
by a repair or a salvage. A salvage, and a repair of an unsettled V, set `has_repaired_rival` as before. For a settled V, H erases R only on the word of 3 holders, of which one is correct and has a time.
That time is from V's own dealing, since no other path stores one. R ranks below a settled V only if all holders were restored in between, so the time is before R and before that holder's start. Neither
condition then holds, if the clocks are right to within that interval. The rule only erases later, so V1 and R6 hold. The replacement has a time on every holder that does not restart during it.

**Cost.** A restore or a return of a holder with an outdated resharing now causes a needless dealing if fewer than 3 other holders have run since the current version, and its own time or 2 of theirs are unknown or unheard.
The holder keeps its outdated share until all 5 are up for that dealing. A blank replacement never causes one.

**Open, each with an expected failure.** A wrong clock (`refresh_with_a_wrong_time_outlasts_settled_backups`): the disks then equal those after an ordinary restore.
A refresh that its last holder has only committed (`committed_refresh_outlasts_settled_backups`): a commit has no time. Objecting there too was built
and undone, because every restore of a backup from the middle of a dealing then caused a dealing (P5).

**Tests.** In `mixed_backups`: `repaired_version_from_backups_does_not_undo_a_refresh`, `backups_without_a_settlement_time_do_not_undo_a_refresh`,
`version_that_is_repaired_before_its_certificate_does_not_undo_a_refresh` and `refresh_of_an_earlier_release_outlasts_settled_backups`.
