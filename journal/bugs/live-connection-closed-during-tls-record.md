# The client closed a connection while a TLS record arrived

**Found by** CI: `slow_pages_are_requested_from_at_most_five_nodes` counted 8 requests. On one shared core it failed in 16 of 16 runs.

**Causes.** There were two.

1. The answer to a probe waits behind a page. After 300 ms the client dials again, and closes the old connection unless a part of a
   response has arrived. TLS yields nothing before a record of 16 KiB is complete, so below about 40 KB/s per connection, the client
   closed a live connection, and did so again for each further page. A listing of 20 keys at 20 KB/s timed out after 30 s.
2. The test was wrong too. Its mock nodes certify 255 keys on the client's thread. On a slow machine that blocks all links for over
   300 ms, and the client rightly replaces the silent nodes. The move to one thread had been a wrong guess at the same problem.

**Fix.** Any byte that the old socket delivers after the redial began keeps that connection open for another second. Earlier bytes
do not count, so a connection that a partition cut is closed as early as before.

The tests with a slow link now run on a paused clock that advances only while all tasks are idle (`pace_paused_clock`).
Their rates, workloads and assertions are unchanged. Their proxy sets `TCP_NODELAY`, because a delayed ACK runs on real time.

**Test.** `connection_stays_open_while_a_tls_record_arrives` fails without the fix.
A model review found that the paused clock had ended the check of `has_unmerged_response`, because a verification takes no time on it.
`node_is_not_replaced_while_its_page_waits_for_a_merge` restores that check.
