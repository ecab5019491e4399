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

**Tests.** `saturation::keeps_signing_on_saturated_links`, `saturation::batch_completes_on_saturated_links`.

**Still open.** On links for fewer than about 30 signatures per second, or 60 with 4 holders, the first window with its hedges and refills can outlast the timeout.
A batch then loses items, and a long one occasionally does at twice those rates: `saturation::known_issues::batch_completes_on_links_for_16_signatures_per_second`. At 5 Mbit/s per node, a steady overload got only 10 to 20% of the capacity.
A smaller first window would make requests late after the loss of a zone.
