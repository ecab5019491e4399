# Slow uploads were hedged, and a distant client waited for a silent holder

**Found by** earlier tests. The three were known issues with expected failures.

| Trigger | Cause | Fix |
|---|---|---|
| A link below 50 KB/s | The client assumed that rate, then hedged and closed the connection | Until it has measured a higher rate, it probes behind the body, and waits while those probes are slow |
| Many short messages at once | They count as no upload, so the calls were overdue | A delay that the probes of the next holder have too makes no call overdue |
| A round trip above 100 ms | No probe could show within 100 ms that the link was idle | That limit includes the duration of the connection's handshakes |

Counting short messages as uploads was rejected: a fault leaves a busy client with hundreds of open ones, which would then delay every hedge.

**Cost.** Without a measured rate, an upload whose holder stops just after its probe is hedged after about 1 s, even if it is short. One whose connection alone dies then waits for three quarters of the timeout.

**Tests.** `large_message_on_a_very_slow_link_is_uploaded_once`, `concurrent_short_messages_on_a_slow_link_are_uploaded_once`, `distant_client_hedges_if_its_holder_falls_silent_during_an_upload`.
