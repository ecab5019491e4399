# ECDSA with five holders

## Problem

An ECDSA signature sent 360 KB. On 48 machines with 2 cores, the custody mix moved over 900 MB/s at 4,000 signatures/s, was first late
at 7,312/s, and one ECDSA key was first late at 808/s. Nearly all of those bytes are oblivious transfer, which only a dishonest majority
needs. While all 5 holders are up, 2 corrupt ones are a minority.

## Protocol

Section 9 of DKLs23 needs only a PRF, has two rounds and no presignatures, and works on the existing Shamir shares. Its cost is that it
has only a provisional theorem, and that it needs every holder, so the three-holder protocol must remain as a fallback.
`docs/internals/ecdsa-five-holders.md` has the argument. A second model compared the code with the paper and found no blocking fault. It found that
no test covered a late replay or a returning boot ID, and that the docs understated how long stolen memory reveals seeds. Both are fixed.

## Direct or relayed nonce points

The direct exchange has 24 messages and 3 delays. Relaying the points through the coordinator, with a MAC per recipient, has 16 messages
and 4 delays, and is not in the paper. A packet costs these machines 0.2 to 0.35 ms of CPU.

**Wrong guess:** I calculated about 18 packets per ECDSA signature at the target rate, and expected packets to be the limit. The direct
exchange, in one ramp each (`scenarios/separate/peak.toml` and `hot-key-peak.toml`, machines whose speed differs by up to 2 times):

| | Three holders, 922a3f0 | Five holders, e6a7da2 | Target |
|---|---|---|---|
| The mix, first late request | 7,312/s | 29,362/s; 67 late in all, and none at 33,358/s | 25,000/s |
| One ECDSA key, first late request | 808/s | 4,290/s; 447 late in all, and none at 6,093/s | 4,000/s |
| Traffic of the mix | 916 to 991 MB/s at 4,000/s | 44 MB/s at 4,360/s | 45 MB/s at 4,000/s |
| TCP segments per signature, over the ramp | | 9.6 for the mix, 3.2 for one key | |
| Busiest machine at the end of the ramp | | 1.3 to 1.4 of 2 cores for the mix, 1.1 for one key | |

The second commit also has a new queue, hedging and pacing, so the rates are not this protocol's gain alone. Messages share packets exactly
when it matters: the busier a link, the more of them leave in one write. So the relayed variant was not built. It would also cost 30 ms
more between regions 60 ms apart.

In those runs the 1% of requests that use three holders, at 360 KB each, were about 40% of the bytes, calculated.

Packets do dominate at a low rate per link. In `cost-ecdsa` (48 local nodes at 3,000/s, no AVX-512 IFMA, 3a2411a), every message was its own
segment, and a signature took 2,524, 2,669 and 2,638 µs, of which 400 are cryptography. A cost model of the relayed variant had saved only
1 to 4% more of the original CPU time than the direct one.

## Used contexts

| Option | Memory per node | Fault |
|---|---|---|
| A set of contexts, kept for 11 minutes | 5.3 million entries at 8,000/s, calculated | One corrupt coordinator can fill it, and so force the fallback for all of the node's keys |
| Rely on the request's expiry | None | A clock would protect the key |
| **An anti-replay window per coordinator process** | 4 KB per peer | It refuses an attempt that 511 later ones have overtaken |

The window must outlive the coordinator's link and seeds. A corrupt coordinator owns some seeds, and could otherwise return to an earlier
boot ID and deliver them again. It also relies on a member never accepting an honest seed twice, which is why updates apply only at an exact
cursor, and a new subscription gets new seeds.

## Seed distribution

| Option | Result |
|---|---|
| Create a holder set's seeds on first use | Not built. A cell of 48 has 17,296 triples, and each coordinator needs each ID, so most first requests of a key would wait or fall back |
| Send an owner's whole table on each change | Not built: 27 MB per returning node, calculated |
| **Send the changes after each subscriber's cursor, every 200 ms** | 2.5 MB per returning node, calculated. When 4 of 12 simulated nodes return together, no link carries more than 5 updates |

An ID is announced only after both members have acknowledged the seed. That costs one more round, and in exchange a replacement needs no
grace period and fails no attempt.

## The change between the protocols

The simulator found two faults in the planner:

1. After a stall in the second round, it avoided the holder whose fragment was missing. A corrupt holder could withhold its point from an
   honest one, and so force the fallback for keys that it does not hold. A stall now suspends that holder set only.
2. With 60 ms between nodes, a withheld fragment took up to 393 ms. The hedges counted as slowness, whose 32 tokens were gone before the first
   fallback had finished. A stall after five prompt responses now counts as silence, and suspends the holder set when it is detected.

A stall's suspension ends with the next five-holder signature. A fixed time would turn one slow attempt on a hot key into an overload,
because three holders sustain only a fraction of that key's rate.

Open: on a machine with a load average of 136 on 32 cores, most peers looked silent, and two thirds of the first attempts used the more
expensive protocol. `overload` on an otherwise idle machine sent 7 to 21% that way, partly because one node was down.
