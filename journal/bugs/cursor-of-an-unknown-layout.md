# A valid cursor got `invalid_request` from a node that had missed a layout

A model tester cut 3 nodes off during a layout change. `key list` exited with 2, although it had no invalid input.

**Cause.** `Filter::new` took an unknown layout for a malformed cursor. **Fix.** It answers `unavailable`.

**Cost.** A well-formed cursor of another cluster is retryable too. A node cannot tell the two apart, and the message names both.

**Test.** `cursor_of_an_unknown_layout_gets_a_retryable_error`. `refuses_a_malformed_cursor` required the old answer, and now uses an unknown cell instead.
