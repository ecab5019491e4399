# A batch with a short timeout failed beside an isolated zone

**Found by** a model tester. The client reached 2 nodes that their peers did not. With a timeout of 1.5 s, 86 to 177 of 1,024 items failed in every batch.

**Cause.** A coordinator waited for silent holders for 2 s, or until the caller's deadline. A shorter timeout thus left no time for another coordinator.

**Fix.** It refuses once the needed holders have been silent for a third of the caller's time, and at least for the latency target. Later requests are refused at once.

**Rejected.** An earlier hedge by the client would be speculative, so most items of a batch would find no free slot. Other hedges would add to an overload.

**Cost.** A caller with a timeout below 6 s can get a retryable error during a pause that would have ended in time.

**Test.** `connectivity::isolated_coordinator_leaves_time_for_another`.
