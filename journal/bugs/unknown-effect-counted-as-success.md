# A change counted as effective if its check failed

A model review noted that a command discarded the errors of its status query after the delivery. It then checked only its own state, and exited with 0 although a concurrent change could override its own.

**Fix.** Unless 3 of the nodes that stored the change answer, or all of fewer, the command exits with 4.

**Test.** `change_is_incomplete_if_the_nodes_are_silent_after_its_delivery`.
