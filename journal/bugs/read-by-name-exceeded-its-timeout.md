# A read by name exceeded its timeout

A model tester found it. Once 3 signers of a key's certificate are replaced, the SDK asks each holder to vouch for the name.

**Cause.** That second step had a timeout of its own. It also asked each holder only once, so a brief refusal failed the read early.

**Fix.** Both steps share one deadline, and a holder that fails is asked again until then. The status remains the one on which 3 nodes agreed.

**Test.** `read_by_name_asks_replaced_holders_again_until_its_timeout`.
