# The free blocks of 0.2.0-alpha.1 count as a lost store (open)

**Found by** a model tester, on real processes; 0.2.0-alpha.4 has it too. A cluster that 0.2.0-alpha.1 had initialized was upgraded while one node was down.
Until that node returned, `key list` failed and `node approve` demanded `--accept-key-loss`. Signing continued. It does not show once all nodes have run 0.2.0-alpha.3 or later together.

**Cause.** Those releases leave zeros in free blocks, and [the first start with new zeros counts as a loss](old-zeros-were-a-loss-at-every-start.md). All nodes record it together, so none has a complete inventory.

**Argument.** Such a file with a free block has the same bytes as one whose share in that block reads as zeros, and those releases store no list of their shares. A node that trusted the zeros could deny a key that it has lost,
and the guard would then permit the replacement of that key's last holder. Only the peers can tell the two apart, and the stopped node is one of them. So the refusal stays, and the remedy is an upgrade step: all nodes run.

**Test.** `old_free_blocks_are_no_lost_store` expects the failure.
