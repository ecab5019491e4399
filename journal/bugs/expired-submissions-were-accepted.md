# Anyone could post an abandoned submission, at any later time

**Found by** model reviews. It was a documented exception to P10, as was backdating by one operator.

**Cause.** A node compared a change's expiry only with the time that its submitter had signed.

**Fix.** A serving node refuses an expired change over HTTP and from an unapproved link. It uses its peers' median time, so one wrong clock changes nothing.
Revocations, disablings and freezes are exempt. So are a rotation and its list, since a node that missed one must take it from anyone.
A first version also refused the unexpired changes of the same request. That protected nothing, because anyone can post a subset, and held back cancellations.

**Cost.** `cluster sync` cannot give an expired change to a serving node that is cut off from all peers. Restart that node with the cluster file.

**What no fix can cover.**

- *Before the expiry.* An abandoned submission has the same bytes as an intended one, so only a further signed change can tell a node. That is a rotation.
- *Through a corrupt or starting node.* A change that one honest node stored in time, just before it was cut off, must still spread, or the states never
  converge. Its peers cannot tell that from a corrupt node's late change. A blank node with an old file can know none of its peers' keys, so it must take
  history from anyone. Only a quorum of nodes that certifies each arrival would separate these, and then no minority could store a cancellation.

The part about starting nodes was wrong: see [the later fix](starting-node-took-expired-submissions.md).

**Test.** `serving_node_takes_no_expired_submission_except_a_restriction`.
