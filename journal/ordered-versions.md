# Version numbers are times (V7)

**Problem.** A number was its predecessor's plus 1. After a restore of all holders, a refresh got a number that an older version already had, or a lower one.
If backups brought that version back, it outranked the refresh. Three fixes compared the unsigned times at which holders had stored a version
([first](bugs/settled-backups-undid-a-refresh.md), [second](bugs/repaired-holders-undid-a-refresh.md), [third](bugs/restored-move-undid-a-refresh.md)).
They left 4 ways to undo a refresh, and 2 ways in which one ordinary restore changed every holder's share.

## Rules

1. A resharing's or restore's number is `max(highest + 1, plan.time_ms)`.
2. A recipient accepts `time_ms` if it is within 30 s of its own clock, or of the clocks of 3 other recipients.
3. Layouts still rank first. A node keeps a settled version R while a settled version M of a later layout has a lower number. R authorizes the holders of M to deal once.

They replace the stored settlement time, its two fields in each view, the dealers' consent to a holder's word, and the renewal after the adoption of a lifted layout.

## Argument

- **The time is right within 30 s.** A certificate needs all 5 recipients. Let 3 be correct and have right clocks. Each of those accepts by its own clock, or by 3 others, which include a second one of the 3.
  The same bound keeps numbers below 2^53, so JSON readers with floating-point numbers are exact.
- **V7 in one layout.** Let V be dealt over 60 s before the refresh R, or at any earlier time if both coordinators are correct. Then R's number is higher, whatever was restored.
  A holder that has committed R shows it. R then either has 3 shares and is repaired, or V3 supersedes it by a dealing above it.
  Within the 60 s and without restores, the rules for rivals hold as before; they never read a number's size.
- **V7 across layouts.** A holder of R that is no holder of M does not store the forwarding record, and suggests the key to M's holders. One that holds both stores M without erasing R.
  Either way, M's holders verify R's settle certificate in a query, and deal with R as the plan's `highest`. The new number exceeds R's, which ends the objection.
- **T4.** A dealer needs a verified settle certificate whose number exceeds that of its own settled version. Once the new version has settled, that certificate no longer qualifies.
  A move that names R has a higher number, so without a restore this happens at most once, for a move that raced with a refresh.
- **V1, P7.** No condition of an erasure changes, and rule 3 only erases later. The order of versions is still total, and equal on all nodes. No rule depended on consecutive numbers, only on 1 meaning a creation.
- **P5.** A node that is restored to an earlier refresh finds a higher number, and repairs it. No clock takes part in that decision.

## Limits

- A number never falls. If the clocks of 3 recipients are ahead during a dealing, the key's later numbers are consecutive until that time has passed.
  A restore of all holders to before that dealing can then put a refresh below it, unless the cell still has the [catalog](key-catalog.md) row (`refresh_with_a_wrong_time_outlasts_settled_backups`).
- The refreshes of earlier releases have small numbers, and lose the protection of the stored time. One more refresh ends that.
- After the adoption of a lifted layout, a refresh in the earlier layout needs one surviving holder. The renewal needed none, but dealt every moved key again.
- A dealing fails if its plan is in transit for 30 s, or if the coordinator's cell and 3 recipients disagree by that much. Its timeout is at most 20 s anyway.

## Options

| Option | Result |
|---|---|
| A signed time beside the number | Not built. It needs a new record digest, which released SDKs reject |
| Confirm the time by most responsive peers, as for expiry | Rejected. Two corrupt peers are such a majority while the network delays the others. They could set a number near 2^64, which ends all refreshes |
| Keep the renewal, with a threshold from the adoption's submission time | Rejected. One operator's fast clock would cause dealings without end |
| Keep the renewal for small numbers only | Rejected. It would serve only refreshes of earlier releases, which need a new refresh anyway |
| Number = time * 1024 + generation | The prototype, which spared the tests. Its numbers have 16 digits, near 2^53. The simulator counts generations instead |

## What failed

`many_creations_and_refreshes_succeed_at_the_speed_of_the_link` failed, because each number takes 5 more bytes. It had no margin: over 7 start times, the slowest signature
behind 500 refreshes at 2 Mbit/s took 0.95 to 1.89 s before the change. The dealing window's target is now 1.2 s instead of 1.5 s.

| Target | Slowest signature | Refused signatures | Slowest refresh |
|---|---|---|---|
| 1.5 s | 0.94 to 1.94 s | 2 of 280 | 7.3 to 8.1 s |
| 1.0 s | 1.22 to 1.44 s | 0 | 7.5 to 8.0 s |

A target of 1.0 s would keep the window minimal above a round trip of about 220 ms, since a dealing takes about 4.5 of them; 1.2 s does so above 270 ms.
