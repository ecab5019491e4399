# A later restore plan guessed which restriction was newer

**Found by** a model review of [the previous fix](later-plans-misread-the-history.md). The tests are in `restore_plans`.

| Effect | Cause | Fix |
|---|---|---|
| A plan removed the archived policy for that of a duplicate. After the co-signers A, B, A, it left only B | Co-signer sets do not order two histories | A plan removes no policy. It adds the missing one, and exits with 4 if the key has another |
| A repeated plan under a freeze reserved the names of destroyed keys | Every unexpired plan was assumed to have them | A plan whose Merkle root matches the remaining keys has none |
| A destroyed key arrived under a second freeze | Only a freeze in force counted | An ended freeze counts too |
| Arrived keys got no archived namespace or cluster freeze | Only the plan's own keys were checked | They are disabled. More than 1,000 are reported instead, with exit 4 |
| A destroyed key signed if it had been disabled and enabled | The ended disabling counted as the destruction | Every plan applies a destruction again |

A restriction that the cluster's operators have ended is not repeated, and a warning names the key.

**Cost.** After a co-signer change in the old cluster, a key needs both policies until `policy set`. `later_plan_adds_a_differing_policy_and_removes_none` replaces the test that expected a replacement.

[One rule](restore-guessed-what-it-had-carried-over.md) has since replaced these cases.
