# One damaged line hid the rest of its audit file

**Found by** a model tester.

**Symptom.** A power loss zeroed one unsynced page of each log. `audit query` printed 0 of the 20 signatures made after the restart, and exited with 4.

**Cause.** The node appends behind the damage, and the reader abandoned a file at its first error.

**Fix.** `read_log` reports the line, and continues the chain from the next well-formed one. `audit verify` still stops there.

The test also showed that the previous fix took any newest file with a zero first byte for an unfinished rotation, and unlinked it. The whole
file must now be zeros, and it is renamed. There is no cost.

**Test.** `reading_continues_after_a_page_that_a_power_loss_has_zeroed`.

Another model tester found that two unsynced rotations leave two blank files, and that the node continued one without a start line.
`power_loss_after_two_unsynced_rotations_leaves_one_chain` and `reading_continues_in_a_file_without_a_start_line` test that.
