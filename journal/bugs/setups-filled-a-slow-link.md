# ECDSA setups delayed a rebuild on a slow link (R11)

**Found by** a model tester. At 100 to 400 kbit/s, 60 ECDSA shares took 8 to 15 times as long as Ed25519 shares.

**Cause.** A blank node starts a setup with every peer at once. Each step was sent again every 900 ms, while its earlier copies were still queued.

**Fix, in part.** The interval of a setup that no request waits for doubles with each copy, up to 14.4 s. In the simulator, with 30 nodes at 1 Mbit/s, the rebuild ends after 11.8 s instead of 17.3 s,
with 232 steps instead of 313. A fast link needs 116.

**Second fix.** The first copies alone delayed the repairs: 28 s against 2 s, with 9 nodes at 200 kbit/s. A blank node now starts no unrequested setup while it has repairs to do, its window is minimal
and the latest answer was late. Its peers wait for its request instead of sending an offer. Postponing setups during every rebuild was rejected: a node with a limited repair rate would
then have none when a second holder fails. The rebuild now takes 2.0 s. Test: `rebuild_precedes_the_setups_on_a_slow_link`.

**Lower limit.** After lost steps, the interval of 14.4 s kept a restarted node in its warm-up although the network had recovered, so no coordinator used five holders
(`seeds_arrive_despite_lost_duplicated_and_reordered_frames`, seed 4). The limit is now 3.6 s. With 9 nodes at 200 kbit/s, the lowest and the highest node need 8 and 9 steps per peer with
either limit, and 11 and 18 without a backoff. The case of 30 nodes was not measured again.

**Test.** `slow_links::setup_steps_are_repeated_less_often_on_a_slow_link`.
