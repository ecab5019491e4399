# Requests whose client had disconnected escaped the memory limits

A model tester paused 3 holders, and sent large batches that it abandoned after 250 ms. The entry node reached 499 MB.

**Cause.** The reservation ended with the HTTP request, while the protocol kept the payloads. A coordinator also limited the requests that wait for
silent holders only by their number.

**Fix.** The event loop shares the reservation until the batch's last result. Waiting requests count by their slots, up to 7,168, so they also
leave room for other keys.

**Cost.** Beyond that limit, a request for a key with silent holders fails at once. A stopping node also waits for abandoned requests.

**Tests.** `overload::bounds_the_payload_bytes_that_wait_for_silent_holders`, `abandoned_request_keeps_its_reservation`.
