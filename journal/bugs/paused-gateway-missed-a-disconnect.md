# A paused gateway misses a disconnect behind further bytes (open)

**Found by** a model tester. An empty line or a second request followed `eth_sendTransaction`. While the gateway was paused, the caller disconnected and the Ethereum node answered.
The caller's new call was paid too in 11 of 25 runs, and in none without further bytes. Before [the fix for pipelined requests](pipelined-request-hid-a-disconnect.md), it was paid in all.

**Cause.** After the pause both events are ready, and `serve_connection` polls hyper before the disconnect. The response then counts as sent.

**Attempt, undone.** Polling the disconnect first passed the test below, and a caller that had shut down its sending side still got an immediate response.
It changes every connection of the gateway and the co-signer, and came too late for a run on real processes and a tester. The fix is worth repeating.
It cannot help if the disconnect arrives after the response, which is the known issue of a lost response.

**Test.** `disconnect_behind_further_bytes_cancels_a_request_that_can_finish` expects the failure.
