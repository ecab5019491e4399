# A reader during the start hid a missing log

**Found by** a model review, and reproduced: a read transaction spanned a start, the co-signer was killed, and its main file alone was moved. It signed 200 ether under a limit of 100.

**Cause.** The reader blocked the start's checkpoint, so the main file kept `is_complete = 1` while the log grew.

**Fix.** The start waits for a full checkpoint, and fails after 5 s. Later checkpoints need not wait, because the main file then already has 0.
A first version failed before it had restored the 1, so the reader's close left a complete ledger that was refused.
A model tester got the same result from a kill during the 5 s. So the start now first waits for readers after a commit that leaves `is_complete` unchanged, and only then commits the 0. A reader that begins between those two commits still opens that window.

**Cost.** A read transaction that stays open keeps the co-signer from starting.

**Test.** `start_needs_a_complete_checkpoint`.
