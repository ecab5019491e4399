# A process without a genesis hash cleared that of another chain's rows

**Found by** a model review, and reproduced on real processes.

**Symptom.** A gateway paid on one anvil chain. On a second one, the next process could not read block 0, and its payment was refused.
A third process read that block, but its payment with nonce 0 was contested by the first chain's transaction, and failed without mining.

**Cause.** A process without the hash imports the rows of all chains with its chain's ID. Each write of a nonce stored all its entries with the process's hash, which was NULL.

**Fix.** Such a process clears the hash only of the transaction that the write is for: one that it sends, reports or has been refused.
So every transaction that it has sent still applies to all chains, and the other rows stay as their senders wrote them.

**Cost.** None.

**Test.** `test_unreadable_genesis_block_keeps_the_rows_of_another_chain_apart`.
