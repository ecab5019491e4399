# A batch that was forwarded into another cell lost about 600 items

A model tester killed one holder and sent 4,096 items to a node without links to the others. After 4 s, 540 to 669 were `unavailable`.

**Cause.** The queue of a link that is being dialed dropped everything beyond 1,024 messages, and the routes kept waiting. The send queue and the
queue of messages that await a merge drop in the same way.

**Fix.** The dial queue holds every request that the node can forward. Losses in the other queues are detected and repeated: see
`bugs/forwarded-dealings-hung.md`. Those still cost up to 1.5 s.

**Test.** `forwarding::batch_waits_for_new_links_without_loss`. Its first version passed without the fix, because the links from the start-up were
still open.
