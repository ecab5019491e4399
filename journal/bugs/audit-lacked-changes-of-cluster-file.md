# Changes from a node's cluster file were in no audit log

**Found by** a model tester.

**Symptom.** A client that was enrolled with `--offline` signed, and none of 5 logs had `change_accepted`.

**Cause.** Only the merge of a running node recorded the event.

**Fix.** The start logs each change that the stored state lacked. `node salvage` also merged the file, and now leaves that to the start.

**Cost.** A blank node logs every change of its cluster file once.

**Test.** `changes_of_the_cluster_file_are_logged_once`.

A model review later found the same gap for the omitted changes that a node takes from its peers. `omitted_change_from_a_peer_is_logged_once` tests that.
