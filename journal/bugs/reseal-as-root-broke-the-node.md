# After `node reseal` as root, the node could not start

**Found by** a model tester (`reports/2`).

**Cause.** The resealed copies belonged to root.

**Fix.** The command refuses unless its user owns the share file, and names the `sudo` command.

**Rejected.** A `chown` of the copies would also have to cover every file that an interrupted run leaves.

**Test.** `files_of_another_user_are_not_resealed`.
