# A client never connected if its handshakes took over 3 s

**Found by** a model tester, as a lead. Through a proxy that delayed the TLS handshake by 3.1 s, `sign`, `key show` and `key create` failed with `--timeout 20s`.
Without a proxy, a round trip of 1.5 s has that effect.

**Cause.** Every attempt of a probe ended after `DIAL_TIMEOUT`.

**Fix.** One attempt lasts as long as the probe, about 9 s. The others keep the timeout, plus the node's shortest response time. So a silent node costs one more socket.

**Test.** `signs_although_every_handshake_outlasts_the_dial_timeout`.
