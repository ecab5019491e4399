# The nodes' reports allowed the loss of a new key's third share

**Found by** simulator seed 81117354, the only failure among 200,000.

**Symptom.** During a creation, node 3 loses its disk and node 2 is replaced. Node 3 is restored, and 40 ms later the reports allow the destruction of node 1. Only nodes 4 and 5 keep a share.

**Open.** The cause has not been examined.

**Reproduction.** `keymend-sim replay 81117354`, with stand-in arithmetic, at 6c09421.
