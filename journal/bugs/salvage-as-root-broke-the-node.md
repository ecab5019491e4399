# `node salvage` as root kept the node from starting

**Found by** a model tester; 0.2.0-alpha.4 has it too. The command exited with 0, and the node then could not open its share file.

**Cause.** Beside damage or with `--replace`, the salvage rewrites that file, which then belonged to root. [The check of `node reseal`](reseal-as-root-broke-the-node.md) was missing here.

**Fix.** The salvage has that check, and names the user to run it as. Without a share file it checks the owner of `identity`; a second model tester showed that the salvage otherwise created that file as root.

**Cost.** A salvage as root that would have rewritten nothing is refused too, and the node's user must be able to read the sources.

**Tests.** `salvage_changes_no_file_of_another_user` and `salvage_creates_no_share_file_for_another_user` failed without their fixes.
