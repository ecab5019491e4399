# A silent node fails refreshes that have a timeout of 1 s

**Found by** a model developer, as [the remainder of another bug](bursts-starved-listings-and-creations.md). Keys with 5 healthy holders time out directly after another node pauses. Their refresh has settled, and a repetition succeeds.

**Cause.** In a cell of under 12 nodes, [the answer waits](row-spread-after-the-answer.md) until each responsive node outside the holders has synced the key's row, or for 1 s.

**Attempt.** With a wait of 500 ms, the test passes, and so do those of the confirmation. But in a simulated cell of 9, whose 4 other nodes need 700 ms for a sync,
a power loss at the instant of the answer then left the row on none of them, instead of on all 4. That row is what keeps the cell from forgetting the version (K1), so this was undone.

**No wait suits both.** Until it answers, a slow node looks like a silent one. An answer before the caller's deadline would let that deadline decide how durable the result is. A timeout is a true and retryable answer.

**Test.** `refreshes_with_a_timeout_of_one_second_succeed_beside_a_silent_node` expects the failure, and checks that a timeout of 2 s suffices.
