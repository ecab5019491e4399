# `proposal approve` refused a cancellation

A model tester proposed `key enable` with a file that had an undelivered destruction. The approval with that file was refused as outdated.

**Cause.** An approval has no network, so it compared the proposal with the destruction that the proposer had left out.

**Fix.** An approval accepts a cancellation that outranks the file's destruction. The submission still checks it against the nodes.

**Tests.** `cancellation_is_approved_with_the_file_of_the_undelivered_destruction`.
