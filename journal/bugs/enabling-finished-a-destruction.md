# `key enable` committed an interrupted `key destroy`

A model tester pressed Ctrl-C in `key destroy` after the voters had locked its entry. `key enable` then finished that entry, failed as outdated, and the key was erased.

**Cause.** Every command finished any lock that passed the checks of retirements and fencings, whatever the command itself was asked to do.

**Fix.** See [one check for every route](../one-check-for-every-route.md). Only another `key destroy` of the same keys finishes a locked destruction. A cancellation that meets a failing lock is approved again
with `OverrideLock`, and is built without the withheld changes of its file.

**Tests.** `locked_destruction_is_finished_only_by_its_repetition`, `destruction_that_only_the_file_has_is_cancelled`, `interrupted_destruction_erases_nothing_unasked`.
