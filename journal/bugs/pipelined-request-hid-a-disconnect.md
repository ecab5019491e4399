# A pipelined request hid a disconnect from the gateway

**Found by** a model tester. The last release has it too.

**Symptom.** A caller sent a second request or an empty line behind `eth_sendTransaction`, and disconnected while the Ethereum node delayed the send. Its new call was paid too, instead of getting `nonce_used`.

**Cause.** hyper does not read a socket while its buffer has bytes of a further request. So the gateway counted the first payment as reported.

**Fix.** The server also waits for the socket's `EPOLLRDHUP`, which tokio reports to a waiter for `Interest::PRIORITY`.

**Rejected.** A duplicate of the socket would double the descriptors. Reading ahead would need a buffer for each connection, and a longer request would still fill it.

**Cost.** A caller that shuts down its sending side gets no delayed response. That already held without further bytes, and is new for a request with a trailing newline.

**Limit.** A FIN does not arrive while pipelined bytes fill the socket's receive buffer. [A paused gateway](paused-gateway-missed-a-disconnect.md) can still miss the disconnect.

**Test.** `disconnect_cancels_a_request_whatever_bytes_follow_it`.
