# A crash could destroy a cluster file that is written in place

**Found by** a model review, and reproduced by ending a command in the middle of its write.

**Cause.** A single-file bind mount, or a file in a read-only directory, cannot be replaced by a rename. It was overwritten from its start, and
may have had the only copy of a change.

**Fix.** No second file can be created there, so the file is its own journal. The writer appends a zero byte and the new text, syncs, overwrites the
start, syncs, and truncates. A reader takes the last complete version between zero bytes. A finished write leaves plain JSON.

**Cost.** A third sync, and twice the space during the write. After a crash, earlier releases and other JSON readers refuse the file until its next change.

**Test.** `file_that_cannot_be_replaced_survives_successive_crashes`.
