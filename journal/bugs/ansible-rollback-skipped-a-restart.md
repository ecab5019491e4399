# An Ansible rollback succeeded while a node ran the withdrawn release

**Found by** a model tester. An upgrade ended after it had installed the file, systemd restarted the node, and the rollback skipped it.

**Cause.** `started.sha256` described the last start by Ansible, and the restored files matched it again.

**Fix.** `started.stat` records each file's inode, size and modification time, which a replacement changes for good. **Cost:** the first `upgrade.yml` with this role restarts every node.

Test: `tests/ansible/run` (node 1 starts the file of a refused playbook).
