# After an interrupted checkpoint, the co-signer refused a complete ledger

**Found by** a model tester. One sync of `ledger.sqlite` failed, or the co-signer was killed during a checkpoint and `sqlite3` then read the ledger. The start demanded a log that no longer existed, although the ledger had all 158 transactions. 0.2.0-alpha.4 starts.

**Cause.** A checkpoint lies between a commit of `is_complete = 0` and one of 1. A close between them, the co-signer's own or that of `sqlite3`, merges the 0 and deletes the log.
The result has the same bytes as a main file whose log is lost, so no check of that file can tell them apart.

**Fix.** Between those commits, the log has a second hard link, whose name has the checkpoint's generation. If the log is missing and the main file has the 0 with that generation, a start links the log back. Its first commit then sets the 1.

**Why no lost log is accepted.** The checks are unchanged, and the start only gets a log back. That is the same file as the log of the run that wrote the main file's generation, so it has all commits of that run.
It is restored only [if its replay changes nothing](restored-link-corrupted-an-edited-ledger.md). Each later run raises the main file's generation before it releases a decision, so an old link, or a copy of one, then no longer matches.
A copy of a running co-signer's directory is a backup, with or without the link.

| Rejected | Why |
|---|---|
| No checkpoint at the co-signer's own close | It does not cover `sqlite3` |
| A marker file that vouches for the main file | It would also vouch for a torn main file whose log was deleted |
| A link with a fixed name | A kill while the log restarts leaves a link without a commit, which fits any later main file |

**Wrong guess.** The first version passed a test of the close's checkpoint, and failed the tester's script: a group of requests raised the generation again after the link had got its name. The checkpoint's writes now end their group.

**Limits.** The start still refuses such a ledger on a file system without hard links, or while an empty log exists, as during another session of `sqlite3`.

**Cost.** One link, one unlink and one directory listing for each checkpoint of 1,000 pages, and no further sync.

**Tests.** `ledger_opens_after_the_merge_of_an_interrupted_checkpoint` and `files_of_an_interrupted_checkpoint_hide_no_later_loss_of_the_log`.
