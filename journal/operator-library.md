# The submitter's side of a commit

## Problem

Nodes store whatever a quorum of operators signs. The checks that keep a change from losing a key existed only in the command line: they took
its arguments, printed, and returned strings. A program that called `Client::submit_changes` skipped all of them, and each test of a refusal
started a cluster. The checks also ran against whichever nodes answered, so two commands could each pass them and together do what neither may.

## Design

`plan_change` is a pure function of a `ClusterSnapshot`, and a check refuses when its evidence is absent. `Session::submit_change` takes the signed
change, not a checked one: a caller's snapshot can be invented or old, so the session always collects its own.

| Kind of change | Order | Success |
|---|---|---|
| Restriction | Check, deliver, commit, deliver | Only if committed |
| Replacement, address | Commit; after no quorum, contention or a failing lock, check again and deliver | If in force |
| Confirmation | Check, deliver | If in force. A commit would change the digest that it names, and its nodes cannot vote |
| Other | Commit. With `--force` and no quorum, check again with the majority rules, and save | If in force |

### Why no key-loss check is weaker

1. Every path to a node passes `check_submission`, or for a change that only the file has `check_undelivered_change`. Both have the former checks of
   expiry, retirements and fencings, with the announcements. The one exception is a change that a node already has, as before.
2. They run after the signature of each attempt, so no prompt lies between them and the vote. A lost race repeats them on the new state.
3. The majority rules (`check_permission_change`) are skipped only for a commit. They protected against a change that the answering nodes lack. A commit
   follows every committed change, and a pending restriction that it lacks is listed later and then outranks it. Forced and pending deliveries keep the rules.
4. The entry can lack an uncommitted change of the merged state, if the voters refuse it. The change must then also pass against the state without it.
5. Another command's locked entry is checked again for retirements and fencings, and for a schedule's expiry, which starts its waiting period. If that
   fails, nothing commits until the cause is gone or the quorum overrides the lock.
6. A session takes an uncommitted change of another kind only from 3 nodes with the same digest, and no client writes one that it has downloaded to its
   file. A host's file forces its changes, so one corrupt node could otherwise plant an abandoned retirement there.
7. A status query older than 90 s is repeated before the vote or the delivery. Announcements last 120 s, so a suspended fencing sees or is seen by any other.
   A suspension in the instant after that comparison remains; with a commit, the parents exclude it too.

## Options

| Option | Result |
|---|---|
| Start a new attempt if the state changed during the prompt | Rejected. A stolen key that commits freezes would starve a slow signer, and voters learn of a rotation only from a request |
| Offer forced changes that 3 nodes have to the other voters | Written, then deleted. Their checks are vacuous on a state that has them. They commit once a quorum has them from its files |
| Time the checks from their end | Wrong: the dangerous suspension is between the status query and the announcement |
| Print "not committed" in the delivery report | It became the last line of `cluster sync`, which scripts read. It is a note on standard error |
| Delete `--allow-omissions` | Kept for `--offline`, where no voter decides |

## One public key under two names

Names have different holders, so no node sees the duplicate. Reservations in node memory bound only `import run`, and ended with a restart.

| Option | Result |
|---|---|
| A new import closes the open ones | A relay delivers its key between the approvers' check and the commit. It also ends parallel imports |
| Close first, in a separate change | Sound, but each second import needs a further quorum |
| Fingerprints of the public keys in the approval | The cluster state is public, and would grow with the keys |
| **Compare manifests; the change counts its predecessors** | Sound if approvers run `import check`. No node takes part |

An earlier import needs no manifest once the listed imported keys reach the sum of all approvals, which is the usual case. `import cancel` ends an abandoned one.

Refusing a destroyed public key under a new name was a wrong guess: a test corrects wrong names exactly that way. It is a warning, for approvers too.

For a restore's layout, the plan was to ask the holders which layouts they have. Skipping gaps of up to 64 numbers needs no evidence, and new lifts of layouts are refused anyway.

## Imports, backups and audit queries

About 6,000 lines of these commands took clap's structures and printed. They are now the modules `import`, `backup` and `audit`. A job reports progress to an `Observer`, and returns
its report together with a result, because a job that fails for some keys must still show the others. Their errors stay `anyhow` chains that can be downcast: most name a file or a row,
and no caller branches on those. No separate job type is needed to resume, since each step derives what is left from the plan and the cluster.

**Memory.** Every import kept each key of the cluster, about 400 bytes by calculation, and a restore each archived record. The inventory now keeps only the keys that share a name or a public key
with the plan, or that a record names. Only the count of imported keys needs all of them, and it uses 8-byte tags: a collision lowers the count, which refuses an import.

| Option for a large restore | Decision |
|---|---|
| One streamed plan | Not built. It needs new formats for the plan and the dealings, and a Merkle tree on disk |
| Parts by public key | Rejected. Two archived keys with one name could be in different parts, and the order of the parts would then decide which keeps it |
| Parts by seed | Chosen. Keys with one public key can be in different parts, as they already can be in different namespaces |

One run with an archive of 40,000 Ed25519 keys, on 7 local nodes and 8 cores; peak resident size in MB:

| Keys in the plan | `propose` | `open` | `deal` | `run` |
|---|---|---|---|---|
| 5,077 (`--part 1/8`) | 262 | 247 | 211 | 96 |
| 34,923 | 271 | 262 | 230 | 272 |

The 8 open segments dominate the first three. An archive of 10 million keys was not restored. By calculation, its `propose` needs 1.1 GB, which misses the target of 1 GB, and 100 approvals.
