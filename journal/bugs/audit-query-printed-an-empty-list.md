# `audit query` printed an empty `logged_by=`, and no row beside a dangling link

**Found by** a model tester.

**Symptom.** A signature of about a second ago had `logged_by=`, as if no node had logged it. A dangling link below `--logs` gave exit code 2 and no rows.

**Cause.** Only a checkpoint names a node, and one follows within 6 s. Any error of the directory walk ended the command.

**Fix.** `pending_by` names the nodes whose directories have the event without a checkpoint, and an empty list prints as `none`. An unreadable entry gives exit code 4, after the rows.

**Tests.** `row_without_a_checkpoint_names_the_logs_that_have_it`.
