# A paused gateway missed a disconnect behind further bytes

**Found by** a model tester. An empty line or a second request followed `eth_sendTransaction`. While the gateway was paused, the caller disconnected and the Ethereum node answered.
The caller's new call was paid too in 11 of 25 runs, and in none without further bytes. Before [the fix for pipelined requests](pipelined-request-hid-a-disconnect.md), it was paid in all.

**Cause.** After the pause both events are ready, and `serve_connection` polled hyper before the disconnect. The response then counts as sent.

**Fix.** `run_until_disconnect` polls the disconnect first, and drops an open request. A request that arrives together with its half-close is polled once, as before.
It cannot help if the disconnect arrives after the response, which is the known issue of a lost response.

**Tests.** `disconnect_behind_further_bytes_cancels_a_request_that_can_finish`, which expected the failure before, and `request_that_arrives_with_its_half_close_gets_an_immediate_response`.

**Open.** A further model tester showed two cases without further bytes, which a5e72c22 has too: a timeout that ends during the pause (11 of 11 runs paid twice), and 12 concurrent payments with pauses of 150 ms (5 of 546).
The handler is then runnable before the reactor's next turn, so it answers on the socket's cached readiness. A `poll` for `POLLRDHUP` before `commit_response` should close nearly all of that window; it was not tried.
`disconnect_cancels_a_request_whose_handler_is_runnable` expects the failure.
