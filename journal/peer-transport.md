# Peer transport

## Problem

A node has up to 63 links in its cell, and 1,000 nodes must fit on one machine. A link carries frames from 50 bytes to
50 KB for signing, beside bulk frames that must not delay them (R9). A stalled peer must cost bounded memory, and an
unapproved key must be able to exchange cluster state (T3) without being able to exhaust a node.

## Options

The rejected options were judged on the reasons given, without a measurement here.

| Question | Chosen | Rejected |
|---|---|---|
| Transport | One TCP connection per pair with two send queues, and `TCP_NOTSENT_LOWAT` so that a backlog stays in them. | QUIC has streams without head-of-line blocking, but runs congestion control and acknowledgements in user space for each small packet. A second TCP connection doubles the sockets and handshakes, and splits the one secret per link of R2. |
| Identity | Raw public keys (RFC 7250), with the wire version in ALPN. | X.509 would add a parser that faces unauthenticated input, for a certificate that nobody checks. |
| Ownership | The event loop drives rustls itself. Each link's waker posts an event, and all links share one read buffer. | A task and two channels per link cost two hand-offs per frame. rustls reads 4 KB per system call unless it has a buffer in front, and a buffer per link is 47 times the memory. |
| Priority granularity | Background frames are a second stream, in fragments of 48 KiB. A flag in the header also lets the receiver defer them without decoding. | Whole frames, the first design. Range repair made frames large, and a signing frame waited for the end of one. An acknowledged window of background bytes would also bound the queues inside the network, at the price of further packets; a recovery sizes its own window instead (R11). |
| A full queue | Drop the frame; the protocol retries. | Closing the link would also discard the mask seed, and make an overloaded peer handshake again. |

## Measurements

On a shared 32-core machine, under Ed25519 load, TLS takes 4% of the nodes' CPU, and the kernel's send and receive paths
12%, client connections included (`event-loop.md`). Each copy of an ECDSA frame takes under 0.6% (`ecdsa-speed.md`), so
the unbuffered API of rustls was not tried.

With 2 MB of background frames, or one of that length, queued for a peer that does not read, a later signing frame arrives within the first
quarter of them. The test `signing_frame_overtakes_a_background_backlog` checks this.
