# Triple seeds outlive a refresh, and a resumed snapshot repeats secrets

Model reviews found both. The first [has a fix](seeds-outlived-a-refresh.md) against a thief who records no traffic. The second is [a limit](../limits-of-any-design.md).

## Seeds

Memory of 2 holders from before a refresh and of a third from after it contains all 10 seeds, and one signature then reveals the key. At first no fix was built, for these reasons.

| Option | Result |
|---|---|
| Replace the 10 seeds in each refresh | The first theft has the TLS keys that open their delivery, and also the refresh's own dealings |
| Derive the seeds of each version with its record digest | The context already has that digest, and it is public |
| Renew the 10 links first, then the seeds | It stops a thief who only listens. The same memory has the incarnation key, and the adversary controls the network, so it can take the node's place and receive the new share |
| Erase the seeds in each refresh | Seeds serve all keys of a triple, so a bulk refresh would force the three-holder protocol, at 6 times the cost |

Stolen memory is a full copy of a node, so no message between nodes can exclude the thief. Only fencing does, and it already erases that node's seeds and closes its links.
Against a thief who only listens, the window is 71 minutes, [now also while new connections fail](link-without-time-limit.md). The third option would shorten it, for 10 handshakes and a round of seeds per refresh.

## Snapshots

Two runs from one snapshot have the same state, and a corrupt coordinator gives them different requests. A process can notice that only through an input that differs: a clock,
fresh entropy or an honest peer.

- The clock is used. A hypervisor need not correct it before the first request.
- Fresh entropy for each request would replace the pools, at one more round trip for FROST and a VOLE within each ECDSA request. A snapshot between two rounds of
  a session would still repeat that session's secrets, and at 4,000 signatures/s nearly every snapshot has one.
- Both other signers can be corrupt, and with 3 live holders no further peer can be asked (P4).
- Deterministic nonces with proofs of their derivation resist this, but are another protocol.

**Model review.** The argument on snapshots holds. That on triple seeds excludes a fix only against an active thief. A thief who also records the traffic still reads the refresh
itself (`links::refresh_uses_the_existing_tls_sessions`). Excluding that one needs 10 handshakes before each refresh, which [failed](tls-sessions-outlive-a-refresh.md).
