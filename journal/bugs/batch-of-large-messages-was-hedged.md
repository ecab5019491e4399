# A batch of large messages timed out on a slow uplink

**Found by** a model tester. At 1 Mbit/s, all 16 messages of 16 KiB failed, although their upload takes 4.4 s.

**Cause.** The estimate of an upload's duration counted one item. Each was hedged after 0.33 s, and the copies shared the link.
Likewise, a connection whose probe was overdue was closed after the time for one of its bodies.

**Fix.** Both estimates count all large bodies in flight. The rate counts all bytes that were delivered during an attempt, so concurrency does not lengthen the wait on a fast link.

**Wrong guess.** With that alone, 10 of the tester's 12 commands still failed. Redials on the full link took so long that the node counted as unreachable, which ended the wait after 1 s.
They also took bandwidth, so the upload exceeded its estimate. That limit no longer applies to a node that answered just before the upload, and the lowest rate is 50 KB/s.

**Cost.** Until a client's first large body has succeeded, a node that withholds its result costs 40 ms per KB of open messages, up to three quarters of the timeout.

**Still open.** A second model tester found that 256 messages of 1 KiB still time out at 1 Mbit/s. By reading, items that are retried singly count as no upload:
`liveness::known_issues::concurrent_short_messages_on_a_slow_link_are_uploaded_once`. Counting them would delay the hedges of ordinary requests, and was not tried.
Uplinks below 50 KB/s are also hedged (`large_message_on_a_very_slow_link_is_uploaded_once`).

**Tests.** `batch_of_large_messages_on_a_slow_link_is_uploaded_once`, `concurrent_large_messages_on_a_slow_link_are_uploaded_once`.
