# A power loss kept a change and a key, but lost their audit events

**Found by** a model tester.

**Symptom.** 1 s after `client enroll` and `key create`, a power loss left no `change_accepted` or `version_settled` in any log.

**Cause.** Only the next checkpoint synced those events, up to 6 s later.

**Fix.** `change_accepted` starts a sync at once. The events of keys start one 200 ms after the previous sync at the earliest.

**Cost.** Up to 5 syncs a second per node during creations, refreshes and rebuilds.

**Limit.** No answer waits for these syncs, because a repair or a freeze must not depend on the audit volume (R10). A power loss within one sync of a change, or within about 400 ms of a key's event, still loses it.
The ring would not close that without such a wait, and a rebuild's events would delay the signatures in it.

**Tests.** `events_of_changes_and_keys_start_a_sync`.
