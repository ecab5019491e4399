# `cluster sync --discard-withheld` erased a key

A model tester interrupted `key destroy` before its delivery, and followed the advice to discard it. The command delivered it instead.

**Cause.** Every `cluster sync` counted as a request for the destructions of its file, and so did the synchronization within `cluster finalize-upgrade`.

**Fix.** Both now withhold destructions, so `--discard-withheld` deletes them.

**Tests.** `withheld_destruction_is_discarded_and_not_delivered`.
