# A replacement with a host name stayed `starting`

On 48 separate machines, a rebuilt node was still not ready after 5.5 minutes on an idle cluster. It had been `merging` for 760 ms, under heavy steal time.

**Cause.** Such a node is ready once all but 2 of its peers have dialed its name (D3). A peer counted its dial when it adopted the link, and the replacement when it did.
If both ends dial at once, the peer closes one link after 500 ms. A replacement that had not adopted that link by then awaited a dial which nobody owed, until the link's renewal.
The simulator test shows that sequence. That it is what happened on those machines is an inference.

**Fix.** A dial counts once the other end shows that it has adopted the link: by a heartbeat that answers the introduction and has the dialer's cluster state, or by a message of another subsystem.
While the dialer's own link is the current one, it does not dial again.

**Test.** `links::replacement_with_a_host_name_becomes_ready_although_it_learns_of_its_approval_last` failed before the fix.
