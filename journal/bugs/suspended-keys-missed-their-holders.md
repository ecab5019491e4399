# Suspended keys stayed `blocked` although their holders answered

A model tester found two regressions of the [suspension](blocked-keys-exceeded-the-memory.md), before its release.

| Trigger | Result after 45 s | Cause | Fix |
|---|---|---|---|
| Two helpers are cut from each other for a while, and the fourth hangs while it helps | 251 and 686 of 4,000 keys unrepaired, with 3 live helpers | A failed repair names only the reason of its last helper set, here the hanging node. The end of the cut is no event on the requester | A missing share with 3 responsive helpers is not suspended, and its rounds are retries, not rechecks |
| During a layout change one node is dead, and a new holder misses a query | 237 and 258 of 500 repaired keys `blocked` | The key needs 3 answers in each active layout, but awaited only the holders of its record | It awaits every holder that its round would ask and that has not answered. All of them must be silent |

**Why no key is lost or reported early.** Both fixes only keep a task where there was a suspension, or resume it for more peers. No verdict changes.

**Cost.** Such keys keep their tasks of 4.7 KB while the fault lasts, as in the previous release. So does a key with an unanswering holder in another cell.

**Tests.** In `repair_schedule`: `keys_with_three_responsive_helpers_are_repaired_although_a_fourth_hangs` (18 of 40 keys stayed blocked without the fix)
and `repaired_keys_are_recovered_when_a_holder_of_the_new_layout_answers_again`.
