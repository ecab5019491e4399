# `node preflight` passed a sealing key that could not open the data directory

A model tester overwrote a running node's key file with another well-formed key. The preflight exited with 0, and the restart with 2.
An empty mount point passed too.

**Cause.** The preflight parsed the key, and never read the directory.

**Fix.** The check `identity` unseals the identity file as `node run` does, but without the lock. It also fails for the directory of another
node, cluster or later format, and for an incarnation that the cluster file fences.

**Cost.** The preflight fails before `node init`, as `node run` does.

**Test.** `preflight_fails_if_the_node_could_not_use_its_identity`.
