# Parallel state downloads made a finished creation time out

**Found by** a model tester: with an outdated cluster file, 2 MB of cluster state and 4 Mbit/s, `key create` and `key refresh` took
effect and exited with 3. The check of a dealt key's status at 3 nodes had introduced it.

**Cause.** The client downloaded the whole state from 3 nodes at once, and hedged to further ones. One finished download would have made
the others conditional requests without a body. Reads, listings and `sync_cluster_state` had the same fault.

**Fix.** All of them pass one gate. When a second node starts to send a large body, its download is cancelled, and it and new ones wait
for the first. They stop waiting when that stalls for 1 s, or after two thirds of the client's timeout.

**Cost.** A node that sends slowly on purpose can delay a large download by that long, and 2 such nodes can delay a creation.

**Test.** `creation_downloads_a_large_state_once`.
