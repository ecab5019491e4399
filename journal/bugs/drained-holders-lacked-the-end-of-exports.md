# `backup disable` exited with 0 while drained holders lacked it

**Found by** a model review. A search for the same mistake found it in `operator rotate`, and in a `backup enable` that ends an earlier set.

**Cause.** A drained node must store a change only if it is among 3 holders that lack a restriction. Neither a recovery set nor a rotation counted as one.

**Fix.** A rotation counts, and so does every recovery set but the first. The commands exit with 4, and print the keys that the nodes without the change hold.

**Test.** `end_of_exports_and_rotation_are_incomplete_while_drained_holders_lack_them`.
