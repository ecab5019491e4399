# Three stopped former holders blocked every new name

**Found by** a model tester (`history/1`). A cell had grown from 5 nodes to 12, and 3 of the first 5 were down. `get_or_create_key` failed for names whose 5 holders all ran.

**Cause.** The SDK creates a name only after `key_not_found`, which needed 3 denials in every retired layout. The first 5 nodes stay former holders of every name.

**Fix.** For a name, an entry node does not wait for unreachable former holders if it is a holder in every active layout, denies the name itself, and has [missed no retirement](listing-omitted-a-key-of-a-retired-layout.md).

**Argument (K5, S7).** A retirement needs every key moved and every row handed over. This node's disk has the retirement, so it is from after those. It has finished its round, so it has a task for any row that a majority does not lack.
A creation relies on the same evidence, and asks no former holder. The SDK takes the error only from 3 nodes. Reads by key ID are unchanged.

**Limit.** If a majority of the cell is restored to before the move, is restarted again or replaced, and 3 former holders are down, the name counts as free. A direct creation already did so (K3).

**Not chosen.** The SDK could create after a retryable failure. It would first wait for its timeout, and would not notice a restore.

**Test.** `stopped_former_holders_block_no_new_name_unless_its_holders_are_restored`. The tester's script exits with 1 at 144918aa, and with 0 now.
