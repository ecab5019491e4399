# Many clients beside a flapping zone

## Problem

With 1,000 credentials and zones 30 ms apart, 3 cuts of 1.5 s made 1,108 requests late on 48 machines ([large-stores.md](large-stores.md#full-size)). In an earlier run, one load machine had 93% of them.

## Reproduction

`tests/sdk/many_clients.rs` runs real SDK instances with 4 calls per second each. **The first version had no late call,** with up to 48 nodes: the simulator lost a cut link's frames, and the link worked at once afterwards.
`retransmit_blocked_frames` now holds them until TCP's next retransmission. A few calls were then late after the cuts, mostly after those of 1.75 s, whose links resume at 3.5 s.
Only clients that prefer the cut zone, or no zone, use it at all. That fits the one load machine.

| Cause | Change |
|---|---|
| A client found each node of the zone by a call of 170 to 210 ms. After the cut, it used those that it had not found, whose peer links were still stalled | A node's silence probes its zone. All its nodes then rank last until 1.5 s after their return |
| A hedge or retry went to the nearest holder, in the same zone | It goes to another zone, if it can be on time there |
| The coordinator heard from all 5 holders, but the link between two of them was in backoff | A holder that misses another's answers refuses at once. A replaced link keeps its peer's lower rank |
| An isolated coordinator waited 150 ms for each holder. Beside a cut zone, one stalled holder made it refuse | Isolation means that the holders' whole zones are silent |

Calls over 120 ms; over 200 ms; late, of about 7,200, with 24 nodes and 150 clients nearest to the cut zone, and one seed:

| Variant | Cuts of 1.5 s | Cuts of 1.75 s |
|---|---|---|
| Before | 1,029; 32; 0 | 1,114; 148; 4 |
| The first two changes | 363; 13; 0 | 421; 107; 0 |
| All | 336; 10; 0 | 349; 32; 0 |

With 12 nodes and 100 clients, 8 runs had 7 late calls before and none after. About one call per client and cut remains slow, which is the limit without heartbeats.
The simulator has no steal time and no rebuild, so **it explains the mechanism and not the 1,108.** A later [full-size run](final-check.md#the-flapping-zone) was worse.

## What failed

Avoiding five holders for as long after a holder's silence as that had lasted worked as well, but it cannot tell a cut from a pause, after which all links work at once.
`two_silent_holders_leave_half_of_the_latency_target` failed with it. Replacing a silent link before 2.5 s was not built: it would add handshakes to every busy peer.

Beside a distant zone that is cut from its peers only, the first failing seed went from 10 late calls to 3. Three holders need 150 ms there for the burst of retries, so that test still expects its failure.

**Cost.** A client that notices a cut probes and redials every connected node of that zone.
