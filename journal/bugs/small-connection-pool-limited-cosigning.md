# A small connection pool limited co-signing and the gateway

**Found by** a model tester, as a regression of the [bound by the descriptor limit](cosigned-burst-used-all-descriptors.md).

**Symptom.** With a limit of 1,024 descriptors, 450 transfers/s and syncs of 300 ms at the co-signer, 2,599 of 18,000 calls timed out. At a gateway with that hard limit, 320 slow reads delayed a payment by 6.7 s.

**Cause.** A quarter of the descriptors allowed only 256 open requests.

**Fix.** A pool may use two fifths. The first fix, three quarters for requests and one quarter for idle connections, [used up the ephemeral ports](batches-used-up-the-ephemeral-ports.md).

**Cost.** Bursts through two or more pools of one process can need all descriptors.

**Limit.** With a limit of 1,024, the same symptoms return above 408 open requests. No fraction avoids both them and `EMFILE`, since each request needs a descriptor. A higher limit does.

**Test.** `second_batch_reuses_all_connections_of_the_first` asserts the fraction.
