# Two errors gave advice that fails after a cancellation

**Found** by a model tester on real nodes.

1. A locked entry with a rotation failed its checks after a cancellation. The error advised `key destroy`, which is refused because the key is no longer scheduled.
2. A lost cancellation without a commit followed a rotation. The error said to remove the cause of the other changes, but there were none.

**Cause.** Both messages assumed a committed history.

**Fix.** The first now says to abandon an entry whose destruction was cancelled. The second names a synchronization with a retired operator's key, and then `key enable`. Only the texts changed.

**Tests.** `locked_destruction_is_finished_only_by_its_repetition` and `lost_rotation_delivers_no_destruction_without_its_cancellation` check the texts. Neither reproduces the tester's order of commands.
