# After a long outage, stored keys hide the missing ones from the decision on a pass

**Found by** `benchmarks/replace_beside_faults.py` with its defaults: 6 nodes with a million shares each, and a zone that stops for 120 s during a rebuild.
The target is a complete recovery 30 s after the outage. These are all runs, on 32 cores of an AMD EPYC without IFMA. Runs 1 to 3 are at 8b8c370a.
Runs 4 to 6 are at 9eb07f14, with temporary counters and log lines in the reconciler. Each run ended with all shares, and no node exited.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| **Complete after the outage, s** | 10.8 | 72.2 | 77.8 | 66.2 | 69.6 | 72.7 |
| Shares of the node | 1,000,485 | 1,000,094 | 999,964 | 1,000,370 | 999,985 | 1,000,165 |
| Shares at the end of the outage | 400,409 | 405,542 | 405,364 | 404,172 | 406,444 | 404,628 |
| Those beyond 40% of the node's shares | 215 | 5,504 | 5,378 | 4,024 | 6,450 | 4,562 |
| Suspended keys when the zone returned | | | | 292,477 | 599,571 | 599,748 |
| Tasks 1 s before that, thousands | | | | 174 | 0 | 3 |
| Result of `count_absent_keys` | | | | below 1,000 | below 1,000 | below 1,000 |
| Further pass | | | | none | none | none |
| Rounds of tasks after the outage, thousands | | | | 627 | 618 | 611 |
| CPU of the threads named `keymend` after it, s | | | | 64 | 67 | 70 |

## What runs 4 to 6 show

- The first pass stored all that it could, and ended 60 s into the outage, as designed.
- Within 0.1 s of the zone's return, the node noticed both holders, and decided against a further pass. It estimated fewer than 1,000 absent keys, while about 595,000 were absent.
- No range stored a key after that. Single repairs did all the work, at 8,000 to 9,000 shares per second on average, with about one round per key. Those threads used one core for all that time, which suggests a saturated event loop.

So no further pass stalled, lost a helper, or waited for another pass: none started.

## Cause

`count_absent_keys` in `reconcile/suspension.rs` sampled the 512 suspended keys with the lowest IDs, and scaled the number of those without an entry. Its result shows that the sample had no such key in runs 5 and 6, and at most one in run 4.

The explanation is inferred from the counts, since the sample itself was not logged. A pass starts at the lowest key IDs, and stores some thousand keys before the zone stops.
60% of a node's keys have both nodes of that zone as holders. Those that are already stored lack 3 answers (R6), so they are suspended too, with `has_share`. They precede every missing key, and 512 of them fill the sample.

- The other 40% are repaired during the outage, so the table's fourth row estimates these stored keys, with a standard deviation of about 500.
- In runs 5 and 6, the suspended keys exceed the missing ones by 6,030 and 4,211, which agrees with that row.
- The only fast run is the only one in which that row is below 512. Its zone probably stopped before the pass had stored that many.

An outage that begins more than a moment after the start of a rebuild should therefore be slow every time.
The 116 s in [returned-zone-left-a-large-store-to-single-repairs.md](returned-zone-left-a-large-store-to-single-repairs.md) may have had this cause, and not only busy cores.

## Fix

`count_absent_keys` takes its sample from `Suspensions::list_missing_shares`, and scales it by `missing_share_count`. It keeps the test for an entry, because a key with an older version has no share and is still not absent.
The density then extends from the first missing key upwards. This only changes when a pass starts.

- `list_missing_shares` walks over the stored keys before the first missing one. So a decision for a further pass now stands until the running pass ends, instead of being repeated in each slice.
- A range stores no key that has a task. Run 4 had 174,000 tasks when the zone returned. If all of those were missing keys, their single repairs would still take about 20 s.

**Test.** `repair_schedule::missing_keys_are_repaired_in_ranges_after_an_outage_in_the_middle_of_a_pass` stops the zone after the pass has stored 32 of its keys, with samples of 16.
It saw 1,278 requests for single keys without the fix, and none with it.

**Benchmark.** Three runs at 84820e66, on an idle machine of the same kind, were complete 11.4, 26.8 and 23.4 s after the outage. Approvals took 1.9 to 2.3 s, and no node exceeded 1,468 MB.
The two slower runs leave little margin; their cause was not measured. a082da2f lacks the benchmark, so it has no run beside these.
