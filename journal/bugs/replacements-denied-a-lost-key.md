# Four replacements denied a key whose fifth holder was down

**Found by** a model tester. Reads by ID and by name got the final `key_not_found`, while the listing rightly failed.

**Cause.** A holder denied a key once it had compared inventories with 3 others, so 4 blank holders vouched for each other. The
[rule for listings](listing-after-successive-replacements.md) had not been applied to denials.

**Fix.** A replacement without a complete inventory denies a key only if it has heard every other holder that is not removed, or one whose inventory was complete.

**Cost.** In that state, a key that really does not exist gets `unavailable`.

**Test.** `key_is_not_denied_while_a_silent_node_may_have_its_last_share`.
