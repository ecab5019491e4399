# A settled version from backups undid a refresh (V7)

**Found by** a model tester. All holders are restored from version 3 to version 1, and a refresh makes a new version 2. Then 3 of them are restored or salvaged to version 3.
The other 2 repaired it, and erased the refresh.

**Cause.** [The earlier fix](backups-undid-a-refresh.md) withheld a settle signature, which version 3 already had. A holder of version 2 could not tell this case from its own restore to an old backup.

| Option | Result |
|---|---|
| Deal again after every repair above a resharing | Not built. An ordinary restore of one node would change the other nodes' shares |
| Remember in memory that this process confirmed the refresh | Not built. A restart loses that |
| A signed time in the settle claim | Not built. Clients verify the claim, and its 16 bytes are all needed for the hash |
| Each holder stores when it stored its settled version | Chosen |

**Fix.** An answer to a query has that time. If a holder repairs a settled version that another holder stored before its own resharing, it keeps the resharing below it, and sets `has_repaired_rival`.
A salvaged version keeps its source's time, and sets the flag on its own node. Such an entry confirms nothing that it has not admitted in a dealing, and supersedes the version.

**Argument.** The decision is stored with the repaired share, so it survives restarts. The new dealing is admitted like any other, and its settlement erases both versions. The rule erases nothing, so V1 and R6 hold.
The dealers cannot verify the time. They therefore deal only for another holder, and only from a resharing that they stored before their start, as any version from a backup is (T4).
If 3 holders say that they would refuse, they have prepared the version since their start, and the holder erases its lower version as before. The replacement is stored after every dealer's start, so no clock or lie causes a second dealing.

**A second reader refuted the first version** on real nodes. Holders that repaired the old version, or got its certificate after their restore, stored the present time and refused to deal. Such a
version now counts as stored before the start (`backups_from_the_last_round_of_a_dealing_do_not_undo_a_refresh`). A salvage stored time 0, so a later, ordinary restore caused a dealing, and a
salvaged refresh was undone (`salvage_keeps_the_time_at_which_a_refresh_settled`). The same reader found that nodes refused the entries of format 2 without the time; those load again.

**Cost.** A corrupt holder can cause one dealing of a refreshed or moved key after 3 of its holders have restarted. Salvaging two refreshed versions can cause one too. Such a key's entry has format 2, with 9 more bytes.
A restored node queries the holders of a key whose outdated resharing it has, instead of repairing it from their listings.

**Limits.** The old version signs until all 5 holders are up for the dealing. The time between the two versions must exceed the offset of the holders' clocks, and one holder of the old version must have the refresh settled.
A second reader [refuted this version too](repaired-holders-undid-a-refresh.md); that page has the present rule.

**Tests.** In `mixed_backups`: `settled_version_from_backups_does_not_undo_a_refresh` and `salvaged_settled_version_does_not_undo_a_refresh`.
`restore_of_an_earlier_refresh_causes_no_dealing` and `salvage_of_the_current_version_causes_no_dealing` cover the ordinary cases.
