# A triple seed that was sampled before a refresh outlived it

**Found by** a model review, as a lead. The simulator reproduced it: the refreshed key signed with seeds from a job that had started before the commit.

**Cause.** A commit retired only the seeds in a node's table. An owner's memory has a seed earlier, in the result of its job and then in its publisher.
The seed's arrival counted as the replacement, so it lived for up to 11 minutes.

**Fix.** The owner notes the commit's time on such seeds. When one enters its table, it is retired as of that time.

**Argument.** Only lifetimes shrink. Every seed is in its owner's job, publisher or table before any other node has it, and a signature needs the owner's copy.
That copy now ends no later than the owner's refusal of five-holder sessions for the key. If the refusal has ended already, it is erased on arrival.

**Rejected.** Discarding those seeds would starve the replacement during a bulk refresh.

**Test.** `seeds::refresh_retires_seeds_that_are_not_yet_distributed`.
