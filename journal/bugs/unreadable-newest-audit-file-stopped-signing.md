# An unreadable block of the newest audit file stopped signing

**Found by** a model review.

**Symptom.** The node had `audit_unavailable` after every start, until an operator moved the file away.

**Cause.** A start reads the open file to continue its chain, and repeated a failed read without end.

**Fix.** It reads the file block by block, and continues in a copy in which each unreadable block is a malformed line. The original keeps a second name.
The copy replaces the file only if it has been synced and a second read then gives the same result, so a passing error or an outage of the volume changes nothing.
The readers report the malformed lines, as they do a page that a power loss has zeroed. The ring's events are logged as at any start.

| Option | Verdict |
|---|---|
| Move the file to a subdirectory, and continue its predecessor | The predecessor can be archived. The log would start again at 0, and its file names would overwrite those in an archive. `audit verify` would see no loss |
| Keep the file, and start one with a higher number | The archive thread would never get past the unreadable file, and one block would hide all later lines of it |
| Zeros without a line terminator | An unreadable last block would be discarded as a torn line, without a report |
| **A copy with malformed lines** | Chosen |

**Cost.** Each start reads the open file twice. A replacement needs space for its copy.

**Limits.** If the last block is unreadable, later lines reuse its sequence numbers. The node still refuses if it cannot open the file, where a correction of the owner loses nothing, and if a restore has left a damaged compressed file as the newest.

**Tests.** `node_signs_after_a_start_with_an_unreadable_newest_file` and `start_keeps_the_readable_lines_of_the_newest_file_and_its_original`.
