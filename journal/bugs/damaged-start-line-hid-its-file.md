# One wrong bit in a start line hid a whole audit file

**Found by** a model review, and reproduced with the log reader. `audit query` would exit with 4, and print none of that file's events.

**Cause.** The reader skips damaged lines, but took a wrong hash or sequence number in the first line for a gap, and a wrong format version for a later format.

**Fix.** A start line contains all that its hash covers. If it contradicts that hash, it is damage like any other line. There is no cost.

**Test.** `reading_continues_after_a_bit_flip_at_every_offset_of_a_start_line`.
