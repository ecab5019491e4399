# Holders that had repaired a restored version undid a refresh (V7)

**Found by** a model review of [the previous fix](settled-backups-undid-a-refresh.md), on real nodes. The only holder of a refresh was down while backups brought back an earlier, higher version.
The other holders repaired that version, or got its certificate. On its return, the holder erased the refresh.

**Cause.** The holder objected only if an answer proved the version earlier. Those holders had stored their start time, which is only an upper bound.

| Option | Result |
|---|---|
| A repair takes the lowest time in the answers | Not built. Repairs of ranges and from listings carry no time, and a corrupt holder could backdate a repaired refresh |
| Wait for a holder with an exact time | Not built. There may be none |
| Object unless 3 holders prove the version later | Built and undone. A model review showed that one restore then dealt all refreshed keys again, after 2 replacements or an upgrade (P5) |
| Object also for a refresh that is only committed | Built and undone. Every restore of a backup from the middle of a dealing caused a dealing |
| Object unless the earliest known time is later | Chosen |

**Fix.** A holder stores a time only for a version that its process has prepared in the dealing. Any other time is 0, which means unknown. A holder that repairs a settled version above a settled resharing
keeps the resharing and deals again if an answer dates the version before the resharing, or no answer dates it. If its own time is unknown, it does so only if an answer dates the version before its own approval,
or if both have one layout and number. A model review found that case (`refresh_without_a_time_outlasts_backups_with_the_same_number`).

**Argument.** Let V be dealt before the refresh R, rank above it, and come back from backups. Let H hold both, and have R settled with its time. H dropped or never had V when it confirmed R, so it gets V
by a repair or a salvage. A salvage, and a repair of an unsettled V, set `has_repaired_rival` as before. For a settled V, a correct holder's time is 0 or from V's own dealing, since no other path stores one.
With right clocks that is before R, so H objects unless a corrupt holder gives the only time. The rule only erases later, so V1 and R6 hold.

**Open, each with an expected failure in `mixed_backups`.** In the first four cases, an ordinary restore and a rollback leave equal disks, so any rule breaks P5 or V7. A signed time in the record would need a new format.

| Case | Result |
|---|---|
| A wrong clock, or a corrupt holder that gives the only time | The refresh is undone |
| The refresh has no time: an earlier release stored it, its holder repaired it (a regression of this fix), or restarted during the dealing | The refresh is undone |
| Its last holder has only committed it | The refresh is undone |
| One holder is restored to an earlier refresh, and all others that answer have repaired the current version | A needless dealing |
| V is a move to 3 added holders that have run ever since, while the old holders were restored and refreshed | The refresh is undone |

In the last case the dealers refuse (T4). They cannot verify that R is later, so without that refusal a corrupt holder could cause any number of dealings. No fix was built.

**Tests.** In `mixed_backups`: `repaired_version_from_backups_does_not_undo_a_refresh`, `backups_without_a_settlement_time_do_not_undo_a_refresh`,
`version_that_is_repaired_before_its_certificate_does_not_undo_a_refresh`, `refresh_on_a_replacement_outlasts_settled_backups` and `restore_beside_replacements_causes_no_dealing`.
