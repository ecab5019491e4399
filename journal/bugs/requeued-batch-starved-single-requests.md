# After a short silence, a batch starved single requests

A model tester found this regression of 83f6e59: 5 to 17 of 90 single requests failed, over 1.4 s after the holders had returned.

**Cause.** A late request without a slot resumed only when the queue was empty, and only batch items returned to the queue.

**Fix.** Any request without an open attempt returns to the queue. One with an open attempt resumes ahead of it. A call need not have a deadline, so a single
request returns only within 2 s of its arrival.

**Test.** `overload::single_request_survives_a_short_pause_beside_a_long_batch`.

**Second cause.** With a cut of all peers, the tester's script still failed in about half of its runs. Five-holder sessions had enlarged the window, and up to 180 requests
then went to the first two holders that returned, at 6 times the cost. The queue had no turn for over 1 s. Each session that loses its quorum now shrinks the window towards its
initial size, and 10 of 10 runs pass. The test is `saturation::window_restarts_small_after_a_silence`.
