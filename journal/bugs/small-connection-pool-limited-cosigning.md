# A small connection pool limited co-signing and the gateway

**Found by** a model tester, as a regression of the [bound by the descriptor limit](cosigned-burst-used-all-descriptors.md).

**Symptom.** With a limit of 1,024 descriptors, 450 transfers/s and syncs of 300 ms at the co-signer, 2,599 of 18,000 calls timed out. At a gateway with that hard limit, 320 slow reads delayed a payment by 6.7 s.

**Cause.** A quarter of the descriptors allowed only 256 open requests.

**Fix.** Open requests may use three quarters. The idle connections, which were the earlier symptom, keep their bound of one quarter.

**Cost.** Simultaneous bursts through two pools of one process can need all descriptors until the bursts end.

**Test.** `pool_admits_more_requests_than_it_keeps_idle_connections`.
