# Hedges chose a second holder that had fallen silent

A model review found that `bounds_latency_and_attempts` passed only with its own seed. It had since become weaker still: it did not count five-holder
attempts, so about 300 ECDSA hedges could pass unnoticed. With three-holder ECDSA, 8 of 12 seeds exceeded its limits, with up to 256 ms for 220 and 98 hedges for 90.

**Causes.** A holder whose probe was overdue, but not yet by the hedge margin, ranked ahead of a healthy one that had shared the stalled attempt or the suspect's zone.
The last round of hedges also tried pairs with the holder that had stalled. And with one probe per 20 ms, a spare holder's silence could show only after the hedge.

**Fix.** In a retry, an overdue holder ranks last. Further concurrent attempts omit it if it is also a suspect. A responsive holder can be probed every 10 ms.
Then 12 of 12 seeds pass. With the old probe interval, 2 still exceeded the limit on hedges.

**Cost.** Up to twice as many probes between busy, distant holders. It was not measured on real nodes.

**Test.** `hedging::bounds_latency_and_attempts` counts every attempt, and runs each fault with 5 seeds.
