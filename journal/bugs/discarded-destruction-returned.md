# A discarded destruction returned to the cluster file

**Found by** a model tester. `cluster sync --discard-withheld --operator-key` printed "Discarded" and exited with 0, and in 12 of 12 runs the file had the destruction again. A node that starts with that file takes it.

**Cause.** A command's first client updates the cluster file when the command ends. That was the client of the discard, which still had the destruction. It downloaded the new entry, and so saved its whole state.

**Fix.** The discard has a client without a file, so that neither the end of the command nor a background download can save it. It costs nothing.

**Test.** `discarded_destruction_stays_out_of_the_file_after_a_commit`.
