# The audit reader skipped the intact line after a damaged one

**Found by** a model review, and reproduced by the tests below. `audit query` exited with 4 and named the damaged line, but also omitted the
signature in the next one.

**Cause.** A line's hash cannot be checked without that of its predecessor, so the line only anchored the chain. The line after a removed one was
dropped too.

**Fix.** `read_log` passes on such an event. The query verifies the client's signature as usual, but does not add the node to `logged_by`, because no
checkpoint covers the line's text.

**Tests.** `damage_at_any_offset_of_a_line_does_not_hide_the_next_event` and `event_after_a_damaged_line_has_a_row_without_a_witness`.
