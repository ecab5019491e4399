# A deleted data directory behind a symbolic link was not written again

**Found by** a model tester.

**Symptom.** The target of `data_directory` is deleted under 3 nodes. They log `File exists` each second and keep the shares only in
memory, so a restart loses 10 of 10 keys.

**Cause.** `restore_directory` called `mkdir` on the dangling link, and compared the device of the link's parent.

**Fix.** It follows dangling links in any component first, for the audit directory too. A path that was resolved at the start would have
ignored a link that an operator has since changed. There is no cost.

**Test.** `removed_target_of_a_symbolic_link_is_created_again`.
