# A retired operator's round blocked commits after an offline rotation

A model tester noted this from the code. A stolen key or a wrong clock raises the round of an index by years, and a rotation without a commit does not end that index.

**Cause.** A command believed a reported round only with a current operator's signature, so it never exceeded that one.

**Fix.** It believes the operators of every link. The bound of 100 years still keeps a higher round possible.

**Test.** `round_of_a_retired_operator_is_exceeded`.
