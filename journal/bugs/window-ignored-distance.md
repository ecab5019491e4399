# The smallest signing window ignored the distance between holders

`zone-return.md` suspected the minimum of 16 sessions. The simulator confirms the mechanism: with a round trip of 60 ms, 125 ECDSA requests/s and
jobs that take 30 ms on otherwise idle nodes, the coordinator refused 345 of 1,000 requests.

**Cause.** Any delay above the target shrinks the window to its minimum, even if load is not its cause. The initial size grew with the round trip,
but the minimum did not.

**Fix.** The minimum rises by one slot per 2 ms of round trip, and none is refused. The initial size is unchanged.

**Cost.** Between distant zones, more of a real overload waits at the signers. That was not measured on real nodes.

**Test.** `overload::smallest_window_carries_the_load_between_distant_zones`.

**Within one site** the same delay caused 188 refusals. The window now measures the delay that it has at its smallest size, and accepts an eighth more.
That floor follows a shorter delay at once, so queueing, which varies, should not raise it far. A floor that any size could raise would drift upwards
in an overload. The test is `overload::slow_sessions_on_idle_nodes_cause_no_refusal`.
