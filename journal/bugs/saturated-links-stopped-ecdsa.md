# Three-holder ECDSA collapsed on saturated links

A model tester limited all peer traffic to 30 Mbit/s, with 2 holders down. At 60 requests/s, nothing was signed after the first 5 s.

**Cause.** A signer behind a large frame looks silent. Requests then released their slots with their attempts still open, so each such moment admitted
another window. Hedges added more. The queue also lengthened the measured round trip, and with it the window.

**Fix.** Open attempts are bounded per pair of signers, whatever the window does. Slots are released, and hedges start, only after a delay that
recent sessions do not explain. The window ignores longer round trips while sessions that awaited a refill are late.

The tester's script now signs 28 per second, of about 32 that the link carries, and all 500 items of its batch in 3 of 4 runs; the other lost 8.

**Wrong guess.** Refilling only the awaited VOLEs on a slow link gained nothing consistent at 10 simulated combinations of bandwidth and holders.
Its smaller batches cost nodes without CPU 40% of their signatures.

Only sessions that awaited a refill counted at first. With full pools, the window then followed the queue again, and a second model tester saw it collapse after 20 to 40 s.
Any three-holder session of over 450 ms now counts. In 3 runs of 90 s, the worst 5 s had 114 signatures. `saturation::long_saturation_causes_few_timeouts` had 1,107 timeouts before, and has 1.

**Cost.** Under congestion, requests for a key without a quorum keep their slots longer, up to their timeout.

**Tests.** `saturation::three_holders_keep_signing_on_saturated_links`, `saturation::batch_completes_on_saturated_links`.

**Still open.** On links for fewer than about 30 signatures per second, or 60 with 4 holders, the first window with its hedges and refills can outlast the timeout.
A batch then loses items, and a long one occasionally does at twice those rates: `saturation::known_issues::batch_completes_on_links_for_16_signatures_per_second`. At 5 Mbit/s per node, a steady overload got only 10 to 20% of the capacity.
A smaller first window would make requests late after the loss of a zone.

**Still open with 4 holders.** `saturation::known_issues::keeps_signing_on_saturated_links` (10 Mbit/s per node, 62 requests/s) passed at 5b359055 only because of its seed.
Its 4-holder case, with simulator seeds 0 to 11:

| Code | Failing seeds | Signatures in the last 6 s with seed 0 (minimum 96) |
|---|---|---|
| 5b359055, before the catalog and the postponed ECDSA setups | 4 of 12: 3, 4, 5, 7 | 101 |
| 88a5f06b | 5 of 12: 0, 4, 5, 7, 10 | 34 |
| 88a5f06b, with catalog frames dropped during the load | The same 5 | 34 |

Passing runs have 101 to 187 signatures and at most 11 timeouts. Failing runs have 130 to 278 timeouts.
With seed 0 at 88a5f06b, the first second sends 7 MB of VOLEs over links that carry 5 MB/s in total, and 38 of its 62 requests time out. The load then falls, recovers
and overloads the links again, about every 7 s. The likely mechanism, not isolated by an experiment: hedges start refills for all 3 pairs of signers, and the starvation limit ends
after a few timely sessions. No fix was tried. A change of the random stream can make the expected failure pass, so judge a fix by several seeds.

**Wrong guess.** The catalog's traffic: it is 2 kB in that run, and starts 8 s after the first overload.
