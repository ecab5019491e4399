# What the nodes cannot know about a withheld change (open)

**Found by** model testers, after restores of all disks. These cases remain beside [the rule for lost changes](../lost-changes.md).

## A node or an SDK takes the withheld changes of its file

`cluster sync` withholds a change, and a node that is started with that file takes it.

The file has no trace of the withholding. It has the same bytes as one with a forced or offline change, or one that the operators install to overrule the checks, and then the node must take it (T12).
An SDK's file is its only root of trust, and it cannot tell nodes that have lost a change from outdated ones. Refusing the change would also drop the later entries, with their rotations and revocations.
A mark in the file is a new field, which 0.2.0-alpha.4 deletes at its next save. It would also be missing from every copy that precedes the synchronization.
For a destruction, the holders [count the waiting period again](start-with-an-older-file-erased-a-key.md). After that period the run equals one without a cancellation, which must erase.

The expected failures are `node_takes_no_withheld_destruction_from_its_file` and `start_with_an_older_file_erases_no_cancelled_key`.

## A cancellation shares its change with an outdated enabling

A lost `key enable A B` cancels the destruction of A, and B was disabled after the restore. The change is withheld, so A stays scheduled.

The approvals cover the whole change, and a node applies all its records or none. [Delivering it ended the later disabling](lost-changes-after-a-restore-of-all-disks.md), and
[excerpts](../lost-changes.md#excerpts-which-were-undone), which delivered parts of a history, erased keys. Applying one record alone needs another merge rule, on which two releases would disagree. A new change for A alone needs the quorum, and is the repetition that the error asks for.
The same holds for a cancellation that has expired without a deliverable certificate.

The expected failure is `lost_cancellation_holds_beside_a_later_disabling_of_its_other_key`.
