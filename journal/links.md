# Boot IDs, renewal and formats of links

## Two processes with one key

**Problem.** A node stated its boot ID itself, even to strangers. A copy of its disk claimed that ID, took over the links and
repaired a refreshed share without an alarm. A copy with its own ID did raise one, but the two processes took turns on every link, so
all nodes were unready and a creation took over 20 s.

The boot ID is now the hash of a key that the process generates and of its start time. That key signs a hash of each link's TLS
exporter. A peer remembers 64 processes per node; with the former 2, a copy that connected under two IDs hid the original's return.
So did 64 IDs, until 64 processes within 2.5 s became an alarm too.

A new process must take over at once, because after a power loss the old link looks alive for 2.5 s. So nothing is refused until a
replaced process returns. From then on, each peer keeps the one that started first. The order in which a peer saw them would not
do, since a peer that restarts can see either first. The other link stays open but unauthenticated: closing it would make the copy
redial every 25 ms.

A copy can thus still obtain shares, but the original's next dial raises the alarm. It goes unnoticed while the original is stopped
or cut off.

**Not built:** an alarm when a holder requests a version that its own inventory lists. A copy lists what it likes, and an honest
node's delayed or repeated request can arrive after its listing. It would give false alarms and catch only careless copies.

## Renewal (S9)

A TLS key update derives the next key from the present one, so it does not help once memory was read, and it would keep the mask
seed. Each end instead dials a new link at a random age between 30 and 45 minutes; whichever is first wins, so one direction
suffices. The old link delivers for another 500 ms and a round trip. A link that cannot be replaced closes at 1 hour.

A reconnection discards nonce commitments and pulls the inventory again, since frames may be lost. A renewal loses none, so
its introduction names the link that it replaces, and the receiver then skips both. With a lifetime of 12 s in the simulator,
every Ed25519 and ECDSA signature has exactly its usual latency. Helpers briefly use different mask seeds, and the repair retries.

## Formats

Format 2 changes most messages, and 0.1.0 must not keep dealing keys without V6, so no code for format 1 remains. Each end offers
its range of formats in ALPN, highest first. The TLS transcript covers the choice, so the network cannot downgrade it.
