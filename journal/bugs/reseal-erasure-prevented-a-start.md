# The erasure of a reseal's old files prevented a start, and a rollback kept them

**Found by** a model tester. Both are regressions of [the overwrite](reseal-left-the-old-files-readable.md).

**Symptom.** With mode 0400 on `identity`, or a lasting `EIO` in the old share file, neither key opened the directory after the commit.
After an interrupted reseal and one start of 0.2.0-alpha.4, the data directory kept `replaced-identity` and `replaced-shares` for good.

**Cause.** Every `open` overwrites the old files, and failed with that step. The previous release moves every file of the staging directory to the data directory, including the links.

**Fix.** The overwrite first sets the mode. `open` keeps its error: a start warns, and `node reseal` fails. `open` also erases the links in the data directory, by their exact names.

**Argument.** The erasure still follows the installation and its sync, and still skips a file with a second name. An error of the installation still fails `open`.
What is new is that a node can run beside a staging directory. If that has the node's key, it has no copy left to install. If it has another key, its copies become outdated, and only a commit to that key would install them.
`reseal_directory` refuses while any such directory remains, and the previous release's `open` removes it or fails.

**Rejected.** Links in a sibling directory, which the previous release would remove without overwriting them.

**Tests.** `old_file_that_cannot_be_overwritten_fails_only_the_reseal` and `old_files_in_the_data_directory_are_overwritten`.
