# An omitted change without witnesses blocked a start

**Found by** a model tester. With an omitted change on 2 of 5 nodes and one node down, restarted nodes stayed `merging`, and keys with 4 running holders did not sign.

**Cause.** [An earlier fix](omitted-restriction-stayed-in-its-cell.md) counted a peer toward the majority only once the node had all its omitted changes.
A change without witnesses never arrives in that sense. The argument had considered only corrupt announcers.

**Fix.** The peer counts 2.5 s after all its changes have been fetched. That leaves time to reach the other witnesses, if they run.

**Test.** `change_without_witnesses_does_not_prevent_a_start`.
