# What the nodes cannot know about a withheld change (open)

**Found by** model testers, after restores of all disks. These cases remain beside [the rule for lost changes](../lost-changes.md).

## A node or an SDK takes the withheld changes of its file

`cluster sync` withholds a change, and a node that is started with that file takes it.

The file has no trace of the withholding. With an uncommitted change, it has the same bytes as one with a forced or offline change. With a lost committed one, it equals the current file of a node that was down.
In both cases the node must take it (T12), as it must take a file that the operators install to overrule the checks.
An SDK's file is its only root of trust, and it cannot tell nodes that have lost a change from outdated ones. Refusing the change would also drop the later entries, with their rotations and revocations.
A mark in the file is a new field, which 0.2.0-alpha.4 deletes at its next save. It would also be missing from every copy that precedes the synchronization.
For a destruction, the holders [count the waiting period again](start-with-an-older-file-erased-a-key.md). After that period the run equals one without a cancellation, which erases by design.

A model review named another design: holders that all have a late receipt could wait for a repeated `key destroy`. That would prevent this erasure, though the nodes would still take the other withheld changes. It was not built:

- A restart of all holders between `key destroy` and the erasure gives the same receipts. A confirmed destruction would then keep its shares until an operator notices.
- The holders need a stored, approved sign of the repetition. A destruction directly follows its schedule, and a repeated command adds no change to nodes that have it. So that is a new record or request, and holders of 0.2.0-alpha.4 would vote without it.

The expected failures are `node_takes_no_withheld_destruction_from_its_file` and `start_with_an_older_file_erases_no_cancelled_key`.

## A cancellation shares its change with an outdated enabling

A lost `key enable A B` cancels the destruction of A, and B was disabled after the restore. The change is withheld, so A stays scheduled.

The approvals cover the whole change, and a node applies all its records or none. [Delivering it ended the later disabling](lost-changes-after-a-restore-of-all-disks.md), and
[excerpts](../lost-changes.md#excerpts-which-were-undone), which delivered parts of a history, erased keys. Applying one record alone needs another merge rule, on which two releases would disagree. A new change for A alone needs the quorum, and is the repetition that the error asks for.
The same holds for a cancellation that has expired without a deliverable certificate.

The expected failure is `lost_cancellation_holds_beside_a_later_disabling_of_its_other_key`.
