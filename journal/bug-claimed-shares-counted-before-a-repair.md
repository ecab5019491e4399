# A false claim of a share counted until a repair had failed

**Found by** a model review of [the first fix](bug-restore-trusted-claimed-shares.md). A restore that ran before the blank holders' first attempt called a lost key intact, and exited with 0.

**Cause.** Only a failed repair outweighed 3 claims. A pending one counted as a success.

**Fix.** A key is intact only if every holder that answers has its share. The command asks again until the repairs have ended, for up to `--timeout`, and then names the key and exits with 4.

**Cost.** During a rebuild, each step of an import or a restore waits for the repairs of its own keys.

**Limit.** If the other 2 holders are silent, no repair tests the claims. A restore could not deal that key anyway.

**Test.** `claimed_shares_do_not_count_before_the_other_holders_have_repaired_theirs`. `claimed_shares_do_not_outweigh_a_failed_repair` had asserted the bug; its intact cases now have 5 shares.
