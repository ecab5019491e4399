# A node reported `complete` on the inventory of a peer that had been blank (R8)

**Found by** the simulator, in 2 of 30,000 seeds, once it checked every report of a complete recovery.

Two holders are replaced. One hears only the other, whose inventory is empty. The other repairs its keys and announces that it lacks none, and the first reports `complete` without them.

**Cause.** The flags came from the peer's latest summary, and the keys from its first inventory.

**Fix.** A flag counts only if the peer still announces it, and also announced it throughout one finished comparison: on every page of a pull, or in a summary with equal digests. A new flag starts a pull.

**Argument.** The rule only adds a condition to `complete`. It ends when the peer answers one pull, which the old rule needed too.

**Cost.** With 2 or more silent peers, a recovery can complete up to one pull interval, 3 s, later.

Test: `completion::inventory_of_a_blank_peer_does_not_count_once_that_peer_completes`.
