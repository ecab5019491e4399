# Import and backup

A custodian with 60,000 funded keys could not adopt the product, and 3 lost disks destroyed keys for good. [key-seeds.md](key-seeds.md) has
the decisions about key IDs, and [docs/internals/transfer-protocol.md](../docs/internals/transfer-protocol.md) the protocols.

## Options

| Question | Chosen | Not built |
|---|---|---|
| Who applies the Lagrange coefficients? | The holders. Any quorum of dealers works, and they need not agree on it offline | The dealers |
| How many HPKE contexts? | One per sub-share: the plain single-shot interface, and no state | One per dealer and holder. It saves almost all X25519 operations, but needs a cache in each node |
| Who stores the start of a waiting period? | The archive, as timestamps that the nodes sign | A file on each node, and a peer message for replacements |
| Who counts the keys without a backup? | `backup status`, with a metrics file | The nodes. They cannot know whether an archive still exists |
| What keeps a restored key from signing? | A status record for up to 1,000 keys, and a freeze above that | A status record for every key: megabytes in each cluster file |

## What was wrong at first

| Found by | Fault | Fix |
|---|---|---|
| Model review | A custodian matched plan entries by public key alone. One proposer could restore any archived key into its own namespace, without its policy | The custodian recomputes the key ID from the archive |
| Model review | Whoever stole the operator keys also chose the waiting period | Each node has a minimum |
| Model review | A restore trusted the archive's own cluster ID, and in its own cluster ignored the archive's destructions | `--from-cluster`, and a comparison of both states |
| 5 of 6,000 simulated runs | Honest dealings for an earlier import key raised an alarm | An error that names the dealer, and no alarm |
| 2 of those runs | A name's conflict was final although its rival's commit was not yet durable | Only a durable commit counts |
| Real processes | A restored key stayed `unrecoverable` until its repair task's backoff ended | A new settled version restarts the task |
| An independent trial | Listings showed lost keys as enabled for a second, so a restore selected 5 of 88 | `restore propose` waits for the nodes' own counts |

## Times

`KEYMEND_TRANSFER_KEYS=60000 KEYMEND_TRANSFER_NODES=12 .ci/integration -s -k survive`, twice. It was a development build, on 32 cores that
other work also used, so these are no measurements of the release.

| Step | Seconds |
|---|---|
| `import propose` and `import open` | 2.0, 1.9 |
| `import deal`, by 3 dealers in turn | 13.3, 21.0 |
| `import run`, with 60,000 challenges | 47.4, 69.8 |
| `backup export` | 23.1, 34.1 |
| `backup verify`, per custodian | 3.2 to 13.5 |

The latency of signatures during an export has not been measured.
