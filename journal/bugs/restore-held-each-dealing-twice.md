# `restore run` held each dealing twice

**Found by** a model tester, who measured about 9 KB per key instead of 6 KB, in one run each at 12,000 and 30,000 keys.

**Cause.** The command keeps the dealing files in memory, since one can be a pipe. Each pass copied their dealings into its index by key ID.

**Fix.** The index holds references. Only the dealings of the current batch are copied.

**Test.** The existing tests of imports and restores cover the behavior. None bounds this memory.
