# Two offline disablings outranked a destruction

**Found by** a model tester. After `key disable --offline` twice in an outdated file, a destroyed key counted as disabled, and `key enable` succeeded.

**Cause.** A schedule and a disabling both added 1,000,000 to the sequence number.

**Fix.** A schedule adds 1,000,000,000, so only over 1,000 disablings of one key outrank it. Refusing a repeated offline disabling lost: the nodes may have enabled the key since.

**Cost.** A schedule that an earlier release proposed must be proposed again. The stored schedules of earlier releases keep their rank.

**Test.** `disablings_of_an_outdated_file_outrank_no_destruction`.
