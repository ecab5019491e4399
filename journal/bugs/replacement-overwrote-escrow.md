# `replace.yml` overwrote the escrow of the earlier disk's sealing key

**Found by** a model tester. After the playbook, `node salvage` of the old disk failed with "wrong sealing key".

**Cause.** The documented `keymend_escrow_command` had one file name per host, and `age` overwrites without a message. Under `sh -ec`, a failure at the start of a pipeline also counted as success.

**Fix.** The role exports `KEYMEND_ESCROW_NAME` (host, time, 32 random bits) and runs the command with `pipefail`. A new example alone would leave every existing inventory destructive, and the role cannot see where
a command writes. So it generates no key with a command that lacks the variable. **Cost:** inventories need that edit before the next installation or replacement.

Test: `tests/ansible/run` (a failing pipeline, a fixed name, and both keys of node 3).
