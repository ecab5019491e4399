# A withheld policy withheld a cancellation

A model tester restored all disks, and set a lost policy of one key again. `cluster sync` withheld the later cancellation of another key's destruction, `key enable` was refused, and that key was erased.

**Cause.** A withheld policy withheld every later change that needs a commit. The new `key enable` did not count as a cancellation, since the file had the key as enabled.

**Fix.** Cancellations are exempt, and are also recognized by the nodes' state. See [one check for every route](../one-check-for-every-route.md).

**Tests.** `withheld_policy_withholds_no_cancellation`, `withheld_cancellation_is_repeated_with_its_file`.
