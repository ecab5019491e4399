# A node held only the newest salvaged version

**Found by** a model tester. [The first fix](salvage-erased-third-share.md) kept the other share in a set-aside file, but the key stayed
unrecoverable until an operator had guessed which version has 3 shares.

**Cause.** A salvaged settle certificate erased the lower versions, without evidence that its own has 3 shares.

**Fix.** A salvage keeps the certified versions that the node holds. The reconciler erases them once a round shows 3 shares of the settled one, or of a
higher one. Until then the node signs and helps repairs with them, and deals from them to supersede its settled version.

**Argument (V1, V7, T4).** The erasure is only postponed, by the rule for a restored holder that receives a settle certificate. A salvage still adds no
version below the node's settled one, so it revives no share that the node had erased. Without the salvage, the node would have had the lower version as
its settled one, and would have signed and dealt with it for the same requests. Only a salvage creates such an entry, and recipients check a new version as before.

**Wrong guess.** Keeping the versions looked sufficient, since real nodes then converged. In the simulator 16 of 400 seeds stayed blocked, because dealers saw
no reason to supersede their own settled version. One more counted a prepared share that could never get its certificate, so those are set aside instead.
In one of 2,000 seeds a former holder erased the third share, because all new holders showed a higher version, so a holder with lower ones no longer confirms a move.

**Limit.** One command sorts all its sources. Across commands, the oldest source must come first. A stopped node cannot tell a needed older share from one that a refresh has made obsolete, which V5 forbids it
to store again. The command names those keys, and `--replace` overrides it.

**Cost.** An obsolete share stays until the started node has heard 2 other holders of the newer version.

**Tests.** `node_holds_each_salvaged_version_until_one_has_three_shares` and `key_with_three_shares_converges_from_salvages_of_random_ages`.
