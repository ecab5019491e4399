# A link that could not be renewed kept its TLS keys without a time limit

**Found by** a model review. It was a documented limit, since [closing such links](../safety-and-availability.md) had stopped all signing.

**Cause.** A renewal needed a new TCP connection. Behind a stateful firewall or a failed name server, stolen session keys
therefore opened all later dealings and seeds of that link.

**Fix.** At the end of its lifetime, the dialer of a responsive link sends `close_notify`. The other end answers with its own, and both run a full handshake
on the same socket. Only the dialer starts this, and its `ClientHello` follows the answer, so no bytes of two sessions meet in one read.

**Argument.** The result is an ordinary new link, which must authenticate its incarnation and boot ID. No derivation and no message changes. An
unauthenticated link gets no restart, so this bypasses no [budget](unbounded-peer-handshakes.md).

A TLS key update would interrupt nothing, but derives its keys from the stolen ones.

**Cost.** Once an hour during such an outage, each link pauses for about 3 round trips, and a request that needs it then gets a retryable error. If the peer stalls for 5 s
in that moment, or the new session cannot authenticate, the link is lost until new connections work. The alert clears for 30 to 45 minutes after each restart.

**Tests.** `link_that_cannot_be_renewed_keeps_signing_and_is_reported` now also bounds the age of each session. It used to drop the first heartbeat of each
new link, which would also hit a restarted session, so it now drops the frames of new connections only, and also runs with blocked dials. `session_restarts_on_its_socket_with_a_new_secret` uses real sockets.
