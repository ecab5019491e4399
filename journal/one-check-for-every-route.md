# One check for a change on every route

## Problem

A change reaches the nodes as a command's own submission, as another command's locked entry, as an uncommitted change of a cluster file, or
with a certified entry that only a file has. Only the first had every check, and the last had none. Model testers showed ten bugs with that cause,
among them an erased key and fenced holders.

The rules for destructions, acceptances of key loss and diverged histories were later replaced: see [lost changes](lost-changes.md).

## Design

`plan_routed_change` is the only check. The route changes only this:

| Route | Differs from a submission |
|---|---|
| All delayed ones | No waiting host is required, and the submitter's knowledge (silent voters, majorities) is not judged again. A restriction needs only the version checks. A cancellation passes although its destruction was committed meanwhile, since it outranks that |
| Lock | A rotation may omit restrictions, which stay in force, but no approval or layout |
| Cluster file | A rotation keeps its `--allow-omissions`. A certified entry that voters still lock has never taken effect, and counts as this route |
| Certified entry that no voter locks | The nodes have lost it. It does not expire, and is compared with their state only if that has diverged. Rotations as for a lock |

The changes of one delivery are checked in turn, restrictions first, each against the nodes' state with those that have passed.
A failing change is withheld with its entry and that entry's descendants. A file keeps the certificate of an entry with a child only if it changes the voters, so the
ancestors back to the last such entry cannot be delivered either. The other changes of all these entries count as uncommitted. Three rules limit that loss:

- Voters cannot commit an expired change again, and only retired operators could commit a rotation again. So `--discard-withheld` refuses while a committed rotation,
  policy or cancellation is held back only by another entry. The file keeps the certificates, and the command names the cause.
- A restriction needs no commit. It still spreads, unless its approvers come from a rotation that stays withheld.
- No change that needs a commit is delivered while a policy that precedes it is withheld. Each is named. Submission times order what the file's log does not.
  A cancellation is exempt, although it can enable a key whose own policy is withheld: an erasure is worse.

**Why no key is lost.** A node gets a change from a command only after this check has passed against a status query of the nodes' own state. So a fencing leaves 3 shares of each key and hits no running
node, unless its approvers accepted that. An acceptance in a certified entry never covers a running node, since it can predate a restore. A destruction passes only if the command was asked for it: `key destroy` of those keys, or `cluster sync`
without `--discard-withheld` for one in its file. If the file's merged state does not have all its keys as destroyed, it passes only within certified entries that also have the cancellation.
It never gets a new entry then, so no command delivers the destruction from this file without the cancellation.
That does not suffice, since the nodes or a second file can have the destruction. So the cancellation must reach the nodes by itself. No withheld policy holds it back, and an enabling from a
cluster file may skip the sequence numbers of a schedule or destruction that the nodes lack, unless they have the key as disabled. It then outranks both. Proposals, submissions and locks skip no number.
A restriction is in the state against which a lock is checked, so it outdates the lock's changes of its subject.

**Why the log does not fork.** A withheld entry stays in one file. The voters keep their lock on it, so no sibling is committed unless the quorum signs `OverrideLock`. After that, commands withhold the entry for good.
If a node is started with that file anyway, or the entry's command was only paused and now delivers it, the log does fork. The fork merges and raises an alarm, and a cancellation still outranks its destruction.
So a direct cancellation [first disables its keys](bugs/cancellation-forked-the-log.md), and adds `OverrideLock` only for a lock that destroys one of them together with another key. A proposal names each reported lock to its approvers.

**Why an inspection can be reused.** An inspection shows which holders lack which shares. It stays an upper bound of that while no node loses a share. It is kept across a new status query only if the cluster state and
the answering nodes are the same, and each node:

- has the same incarnation, state, faults and store, and no more damage or unrecoverable keys;
- has run since before the earlier query began, so its counters were not reset;
- reports that it has every settled share, or has no higher sum of repaired, pending, blocked and unrecoverable keys. Each loss that it detects raises that sum, and creations do not lower it.

Consecutive queries are compared, so the condition covers any age. A loss that its node has not detected escapes a new inspection too. A key created after the inspection began is not inspected, as without reuse, but over a longer time.

## The interruption test

`cli/commits/interruptions.rs` kills the real `key destroy` and `client rotate` after each message, follows each with a seeded choice of commands and files, and compares the nodes' state with a model of P10.
With the program of a082da2f as nodes and commands, all 4 of its tests fail on the model's assertion. That run started the cluster with the old program's `local up`, since it cannot join a cluster of this release.

| Cut | Then | At a082da2f |
|---|---|---|
| `key destroy`, after 27 messages | `key enable` | [The enabling destroys the key](bugs/enabling-finished-a-destruction.md) |
| `key destroy`, after 25 messages | `layout set-rate` | An unrelated command destroys it |
| `client rotate`, after 24 and 26 messages | `client revoke` | [The revocation activates the new key](bugs/revocation-finished-a-client-rotation.md), with exit code 0 |

It interrupts no fencing and no layout change; `commits/locks.rs` leaves those locked.

## Options

| Option | Result |
|---|---|
| Deliver a cancellation before its commit, like a restriction | It also enables the key, which needs the log's order. It would need a new admission rule on the nodes |
| Finish the locked destruction, and cancel it in the next entry | Voters need the first entry before they vote on the second, and erase about 2 s later |
| A route that returns a node's lock | It would hand the submission signatures of uncommitted changes to anyone. The status names only the digest, and an operator's attempt without changes obtains the rest |
| Count a lock as unhealthy | Every commit has one for a round trip, and one corrupt node could report one for ever |
| Withhold all entries of a file if one fails | After a restore of all disks, one replacement would hold back the whole history |
| Deliver an expired policy without a commit | Nodes take it only with its certificate, from a peer or from their own file |
| Let a lost replacement fence a running node if a policy or rotation needs it | Tried and undone. An old `AcceptKeyRisk` satisfied the check of 3 shares, so any command could fence 3 running holders |
| Expire certified changes | A restored cluster could not get back anything older than 7 days |

## Costs

- A failing lock blocks ordinary changes until the quorum overrides it, also after its mere expiry. It delays a restriction's exit and a replacement by 0.5 s, the wait for a command that may still be running.
- After a restore, a lost replacement is withheld while the restored old incarnation runs. The operator stops that node, or starts the nodes with the file.
- A command whose file has nothing that the nodes lack does no further work.

## What stays open

While a lost entry is withheld, a later rotation needs a retired operator's key and must be unexpired, and so must a policy without a certificate. The new operators' revocations wait with that rotation.
The operator must remove the cause or start the nodes with the file. Lost entries that are delivered after a new commit fork the log.

A lost cancellation is withheld if it has expired, or if another key of the same change was disabled since. The command says so, and `key enable` must be repeated.

A node or an SDK that is given a file takes all that it has. A file whose incarnations match no running node reaches none, so its restrictions must be repeated by hand.
