# A forwarding node ignored `remaining_ms` for up to 1 s

A model tester paused the holders for 600 ms. Requests with 100 ms left returned signatures, or were refused late.

**Cause.** Only the tick of each second checked a route's deadline.

**Fix.** The route's timer fires at the deadline. After a pause of the node itself, a result can precede any timer, so `send_response` also
replaces a late signature with `unavailable`, for coordinators too. A paused holder still counts the time from when it reads the frame, so it can
sign and log a request whose caller was refused.

**Test.** `forwarding::refuses_at_the_deadline_and_returns_no_later_signature`.
