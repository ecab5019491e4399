# Stalled versions filled a slow link (R11)

**Found by** a model developer in the simulator. With one holder down, the queries about 1,000 stalled versions used 1.98 of 2 Mbit/s.

**Cause.** Each holder asked the others about each such key every 2 s, although no version can settle or be superseded without all 5 holders.

**Fix.** When the backoff ends, a node sends nothing if the key is `recovered`, it has the highest version, a holder of that is unreachable, and the cluster state is unchanged. It still asks once a minute.

A longer backoff was rejected: a paused holder that resumes opens no new link, so nothing would end it early.

Test: `slow_links::stalled_versions_leave_most_of_a_slow_link_free`.
