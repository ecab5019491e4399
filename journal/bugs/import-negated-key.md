# A wrong first byte in the manifest imported the negated key

A model tester listed an odd key as `02…`. The import succeeded, and every child differed from the source's.

**Cause.** Dealers match keys by x, and the holders negate the weights whenever the dealings add up to `−Y`. That is right only where nothing depends on the sign.

**Fix.** `import run` sees the sign in the public commitments, and sends nothing for a negated key, unless it is a `bip340` key with no chain code of its source or with a checked child.
A check at the dealer would miss shares, whose sum no dealer knows. No check is possible before the approval: both signs are valid keys. The protocol is unchanged.

**Cost.** The client combines each key's commitments twice.

Test: `input::import_sources::wrong_parity_in_the_manifest_imports_no_negated_key`.
