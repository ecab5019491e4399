# A false claim of a share counted until a repair had failed

**Found by** a model review of [the first fix](restore-trusted-claimed-shares.md). A restore that ran before the blank holders' first attempt called a lost key intact, and exited with 0.

**Cause.** Only a failed repair outweighed 3 claims. A pending one counted as a success.

**Fix.** A key is intact only if every holder that answers has its share. The command asks again until the repairs have ended, for up to `--timeout`, and then names the key and exits with 4.

**Cost.** During a rebuild, each step of an import or a restore waits for the repairs of its own keys.

**Silent holders.** No repair tests the claims then, so 3 holders must prove their shares (`ProveShares`). This is R12's batched proof, unchanged, with its own digest label. The digest covers a fresh challenge, the node ID and
the record digests, which fix every commitment and index before any weight is known. The verifier takes the records from verified certificates. The proof can be simulated, so it reveals no share, and it needs the permission that a listing of shares needs.
Treating every such key as unknown was rejected: one dead node would then keep each import and restore from finishing.

**Limit.** A holder can prove a share, and still withhold it from signatures and repairs.

**Test.** `claimed_shares_do_not_count_before_the_other_holders_have_repaired_theirs`. `claimed_shares_do_not_outweigh_a_failed_repair` had asserted the bug; its intact cases now have 5 shares.
