# A key from the DKG of frost-secp256k1-tr got another address

A model tester imported such packages. The untweaked key, which the page asks for, had no share, and `verifying_key` got an address that was tweaked twice.

**Cause.** That DKG applies the tweak of BIP 86 itself, and a package does not say so.

**Fix.** If a dealer has no share of the listed key `P`, but a `-TR-` package of `Q = P + t·G` with `t = H_TapTweak(P)`, it deals `s − t`. For a package of `−Q` it deals `−(s + t)`.
If only `Q` is known, it can be imported, and `key show` prints its address as `bitcoin_taproot_untweaked`. Printing that for `--tweak none` lost: it would change an existing field.

**Argument.** If `s = f(i)` with `f(0)·G = Q`, then `s − t` is the share of `f − t`, which has the same degree and the public key `P`. `t` is public, so the dealer learns and reveals nothing new.
The holders still check the sum of the commitments against the approved key.

Test: `input::import_sources::key_packages_of_a_taproot_dkg_keep_their_address`.
