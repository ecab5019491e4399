# Two refreshes shared a progress file, and `--resume` left old shares valid

**Found by** a model tester (`clients/7`). Two `key refresh --all` commands for different namespaces ran in one directory. After an interruption, the resumed one exited with 0, and 53 of 300 keys kept their shares.

**Cause.** Nothing locked the file. The second command emptied it and wrote its run line, and the first kept appending cursors, which the resumption took for its own.

**Fix.** A run locks the file before it reads or empties it. A second run on the same file is refused, because neither could resume from it.

Test: `second_run_neither_opens_nor_empties_a_file_in_use` in `keymend-admin`.
