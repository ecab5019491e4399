# Open: the unwritable copy of an interrupted reseal keeps its shares

**Found by** a model tester, who killed `node reseal` before its commit, and made `resealed-*/shares` read-only with a bind mount.

**Symptom.** The node starts with one warning, and later reports the erasure of a destroyed key. The copy still has that share, and the new sealing key opens it.

**Cause.** A start tries the overwrite once, and [runs on after an error](reseal-erasure-prevented-a-start.md).

**Attempt.** After a failed overwrite, `erase_directory` truncated each file without another name, and removed the directory. It was undone:

- The tester's script still failed. A file that cannot be opened for writing can be neither truncated nor, there, removed.
- After a write error, it freed blocks that were not overwritten, and ended both the warning and the later overwrite. `old_file_that_cannot_be_overwritten_fails_only_the_reseal` failed.

| Other option | Verdict |
|---|---|
| Refuse to start | An earlier build did. The copy stays all the same, and the key loses a holder |
| Repeat the overwrite while the node runs | It helps only once the file is writable, as a restart does, and rewrites a whole share file on a failing device each time |
| Report a fault | The copy stays, and the heartbeat needs a new kind of fault |
| Seal the copy with a key that only the commit stores | It would make the copy harmless, but changes the format of the sealed files |

So no program can erase such a file, and only a new format could make its content unreadable.

**Test.** The expected failure `start_leaves_no_copy_of_an_interrupted_reseal`.
