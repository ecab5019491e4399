# A second loss did not reorder the queued repairs (R9)

A model tester killed a second node during a slow repair. Half of the next repairs were of keys with 4 live holders, while 800 keys with 3 waited. A task's position was computed only when it was queued.

Each tick now compares the set of live peers with the previous one. After a change, the positions are computed again, 192 tasks per millisecond, so that the event loop does not stall.

Test: `recovery::second_loss_reorders_the_queued_repairs`.
