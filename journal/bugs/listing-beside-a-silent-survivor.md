# Every listing failed while a surviving holder of a lost key was down

**Found by** a model tester, as a restore that timed out in its listing.

**Cause.** A replacement queries the holders of an unrecoverable key every 20 s. One silent holder made the key `blocked` again, and its node
`recovering`. Three such nodes scanned nothing, so no key could be listed, and the lost key read as `unavailable`.

**Fix.** An `unrecoverable` key keeps that state while one round shows 3 holders without any share, in each known version and each active layout.
It also returns to it after `blocked` rounds. A model tester found that one pause of a replacement had ended it for good (`lost_key_is_unrecoverable_again_after_the_pause_of_a_replacement`).

**Argument (R6).** Three of 5 holders without a share leave every version in that layout at most 2, whatever a silent holder has. The rule covers each active layout, because
the key may have moved, and does not apply beside an omitted one. It only prolongs a state that lasted up to 20 s before, so no reader meets a new one. It erases nothing.
A salvaged or restored third share appears in its holder's next answer, or that holder is silent and does not count.

**Open**, each with an expected-failure test. The error is retryable, and ends when the silent node returns or is replaced.

| Case | Reason |
|---|---|
| The survivor was down before the first verdict of a replacement's process | The same rule was tried for that verdict. `settled_version_is_not_skipped_after_two_denials` rejected it: 2 lying holders and a silent one then complete a recovery |
| One of only 3 replacements is down | It may have salvaged the third share, so neither `enabled` nor `unrecoverable` is known to be true. A complete page would need a new status |

**Tests.** `lost_key_is_unrecoverable_while_its_survivors_are_down`, and `lost_key_is_undecided_once_it_may_have_moved_to_silent_holders` for the other direction.
