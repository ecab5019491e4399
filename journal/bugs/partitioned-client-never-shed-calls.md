# A client that reached only one zone lost its overload protection

**Found by** a model tester, before a release. At 2,500 calls/s on overloaded nodes, 14,336 and 17,282 of 20,000 calls waited for their whole timeout instead of failing as `overloaded`.

**Cause.** [An earlier fix](partial-outage-counted-as-an-overload.md) counts a refusal as `unavailable` while the client reaches fewer than 3 holders of the key. But the nodes may still reach each other, and sign.

**Fix.** A signature of a key without a reachable quorum shows that only the client is partitioned. For 1 s after it, `overloaded` counts as such for all keys.

**Rejected,** without an attempt: any recent signature as that evidence. Healthy keys also sign during a partial outage, so the refusals of the other keys would start a sustained overload again.

**Cost.** One more lock for each signature, and one selection of holders while some key has no reachable quorum. If a partitioned client gets no signature for 1 s, it assumes an outage, and its calls wait until their timeout.

**Test.** `overload_is_final_if_keys_sign_without_a_reachable_quorum`, on mock nodes.
