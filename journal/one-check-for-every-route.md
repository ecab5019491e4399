# One check for a change on every route

## Problem

A change reaches the nodes as a command's own submission, as another command's locked entry, as an uncommitted change of a cluster file, or
with a certified entry that only a file has. Only the first had every check, and the last had none. Model testers showed ten bugs with that cause,
among them an erased key and fenced holders.

## Design

`plan_routed_change` is the only check. The route changes only this:

| Route | Differs from a submission |
|---|---|
| All delayed ones | No waiting host is required, and the submitter's knowledge (silent voters, majorities) is not judged again. A restriction needs only the version checks. A cancellation passes although its destruction was committed meanwhile, since it outranks that |
| Lock | A rotation may omit restrictions, which stay in force, but no approval or layout |
| Cluster file | A rotation keeps its `--allow-omissions`. A certified entry that voters still lock has never taken effect, and counts as this route |
| Certified entry that no voter locks | The nodes have lost it. It does not expire, and is compared with their state only if that has diverged. Rotations as for a lock |

The changes of one delivery are checked in turn, restrictions first, each against the nodes' state with those that have passed.
A failing change is withheld with its entry and that entry's descendants. Their other changes count as uncommitted, so a revocation behind a failing replacement still spreads.

**Why no key is lost.** A node gets a change from a command only after this check has passed against a status query of the nodes' own state. So a fencing leaves 3 shares of each key and hits no running
node, unless its approvers accepted that. A destruction passes only if the command was asked for it: `key destroy` of those keys, or `cluster sync` for one in its file.
A restriction is in the state against which a lock is checked, so it outdates the lock's changes of its subject.

**Why the log does not fork.** A withheld entry stays in one file. The voters keep their lock on it, so no sibling is committed unless the quorum signs `OverrideLock`. After that, commands withhold the entry for good.
If a node is started with that file anyway, the fork merges, and a cancellation still outranks its destruction.

## Options

| Option | Result |
|---|---|
| Deliver a cancellation before its commit, like a restriction | It also enables the key, which needs the log's order. It would need a new admission rule on the nodes |
| Finish the locked destruction, and cancel it in the next entry | Voters need the first entry before they vote on the second, and erase about 2 s later |
| A route that returns a node's lock | It would hand the submission signatures of uncommitted changes to anyone. The status names only the digest, and an operator's attempt without changes obtains the rest |
| Count a lock as unhealthy | Every commit has one for a round trip, and one corrupt node could report one for ever |
| Withhold all entries of a file if one fails | After a restore of all disks, one replacement would hold back the whole history |
| Expire certified changes | A restored cluster could not get back anything older than 7 days |

## Costs

- A failing lock blocks ordinary changes until the quorum overrides it, also after its mere expiry. It delays a restriction's exit and a replacement by 0.5 s, the wait for a command that may still be running.
- After a restore, a lost replacement is withheld while the restored old incarnation runs. The operator stops that node, or starts the nodes with the file.
- A command whose file has nothing that the nodes lack does no further work.

## What stays open

A node or an SDK that is given a file takes all that it has. A file whose incarnations match no running node reaches none, so its restrictions must be repeated by hand.
