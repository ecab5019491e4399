# A retirement removed the only holder that knew a key

**Found by** a model tester. Four holders had lost their share files, and the fifth was down and drained. `layout retire` exited with 0,
the key no longer existed, and its name got a second key. `node approve` refused in the same state.

**Cause.** [The guard](retirement-removed-the-last-holders.md) doubted only nodes that reported an unrecoverable key. These had never heard of it.

**Fix.** It now shares the fencing guard's test of whether a node knows the keys that it holds with the silent ones.

**Cost.** The guard also refuses when all keys have moved but the nodes cannot know it. Seeds 61019874 and 61065805 of the simulator fail with L4 for that reason
at 5ee25d5, and pass without the guard. In the first, 4 holders are replaced, a fifth dies and a sixth node is corrupt. The guard stays, because a lost key is worse.

**Test.** `retirement_waits_for_the_only_holder_that_can_know_a_key`.
