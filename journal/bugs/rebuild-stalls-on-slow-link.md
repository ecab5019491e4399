# A rebuild never ended at 100 kbit/s (R11)

**Found by** a model developer in the simulator: 218 of 3,000 shares after 900 s.

**Cause.** We had blamed the size of a range. A count of the messages showed the peers' inventory requests instead, each with up to 256 digests. The peers had fast links, so they repeated
each request after 800 ms, while it waited behind the repairs, and began a new pull 3 s after the last.

**Fix.** A node that has completed its own recovery repeats a request to a recovering peer, which it has heard before, after 6 s. Between two pulls of that peer it waits 4 times as long as the last one took, and at most 60 s.

**Cost.** The holder counts follow such a peer that much later, until it completes.

Tests: `slow_links::rebuild_finishes_on_a_very_slow_link` and `rebuild_finishes_after_its_link_drops_to_100_kbit_s`.
