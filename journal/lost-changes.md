# What a cluster file may deliver after a restore

## Problem

After a restore of all disks, cluster files have changes that the nodes have lost. The files are of different ages, the operators use them in any order, and they make new changes in between.
Three passes of special cases each closed the reported orders and opened others ([the bugs](bugs/lost-changes-after-a-restore-of-all-disks.md)).

All three made one wrong assumption: that a command can make an old consent safe by delivering what came after it. It cannot, because no file shows whether it is the newest.
So the cancellation had to reach the nodes by any means, and was allowed to skip sequence numbers. That let it end a later disabling.

## The rule

**A delayed change is judged by its effect on the nodes' present state. Its approval covers only effects that a later change can undo, and only subjects whose history its approvers knew.**

| Effect on the nodes' state | Delivered |
|---|---|
| None, because the nodes have a signed record that outranks it | With its entry, so that it holds back nothing |
| It revokes, disables or freezes | Always, also without its entry |
| Any other that can be undone: a grant, an enabling, a schedule, a layout, a rotation | Unless the nodes have a change of the same subject that is no ancestor of its entry |
| One that cannot be undone: a key becomes destroyed (also by a rotation that omits its cancellation), a running node is fenced, a key has fewer than 3 shares | Only if the running command asks for the same: `key destroy` of those keys, `--fence-running`, `--accept-key-loss` |

Each withheld change is named, and the command exits with 1. Of the changes that only wait behind one, it names the restrictions and the keys of the cancellations.

The holders have the second half of the rule, because a command controls only its own deliveries:
**a holder whose process started after the submission of a destruction that it lacked counts the waiting period again, from its receipt of that destruction.**

## Argument

**No key is erased within a period of a lost destruction's arrival.** A restore starts every process, after the submission of every lost change. So each restored holder that lacks the destruction finds it late,
whether it comes from a command, a cluster file or a peer. A certificate needs 3 votes, and each vote needs the voter's own count. The receipt is stored under the destruction's digest; if a crash loses it, the next start makes the destruction late again.
An ordinary destruction reaches processes that ran at its submission, so its timing is unchanged. Up to 2 holders that were down then erase by the others' certificate.

**A command delivers no destruction that it was not asked for.** A period only helps if somebody uses it, so commands still withhold what they can. A key becomes destroyed on the nodes only during a `key destroy` of that key. The check compares the key's status before and after the whole delivery, so a destruction passes
if the nodes or the same delivery have its cancellation. No other file matters, so an undelivered cancellation of a lost destruction leaves a scheduled key.

**That does not protect a key whose destruction the restored disks have.** Its holders erase it [one period after their start](bugs/restored-holders-erased-before-any-command.md), and its cancellation can wait behind a rotation and a withheld change. Only a stopped holder then keeps the key, or one that has [verified the cancellation](#verified-cancellations).
So `cluster sync` compares each key's status in the merged state with that on the nodes after the delivery, and [warns of each cancellation that they lack](bugs/undelivered-cancellation-was-not-reported.md). Other commands warn if a change is withheld.

**A rotation is no exception.** Withholding it has a cost: the retired operators stay in power, and the new ones can revoke nothing. So one version delivered a rotation with its destructions, and relied on the holders' second period.
That [erased cancelled keys](bugs/lost-rotation-erased-a-cancelled-key.md): the cancellation could be withheld or expired, and holders of 0.2.0-alpha.4 count no period. An erasure is permanent, and a withheld rotation is not.
The check compares the status of every key before and after the certified entries, so an uncommitted cancellation counts for nothing. It withholds each destruction of a key that would become destroyed, or else the rotation that omits its cancellation, and repeats until no such key remains.
The error names the way out: the new operators repeat `key destroy`, which delivers the rotation, and can then cancel. If the file has the cancellation, the error says not to destroy that key; it arrives with its destruction in one delivery, once the change between them passes. A cancellation without a commit never does: it needs a synchronization with a retired operator's key, and then `key enable`.
`--discard-withheld` [refuses to delete such a rotation](bugs/discard-deleted-a-withheld-rotation.md).

**A forced destruction needs the nodes' own files.** Without a quorum and without a key, `cluster sync` commits nothing, and offers a destruction that has no entry. A node with a log takes that only if the operators have copied it into its cluster file (T12).

**No holder is fenced unasked.** On a delayed route, the checks see a change without its `AcceptKeyLoss` and `AcceptKeyRisk` records, and with those of the running command. So a fencing or retirement passes only if
it would pass as a new submission with the options of that command. This holds for locks and offline changes too: nothing shows whether they were once in force.

**No grant outranks a later change.** Equal sequence numbers do not show equal histories: two branches both have a "second" record. The log does, since an entry names its parents and lists every uncommitted change.
A record with an effect is withheld if the nodes have a record of its subject outside its ancestors. A change without an entry has no ancestors, so submission times stand in, and can only withhold more than the sequence numbers do.
The one exception is T7's: a cancellation passes a destruction that it did not know. It passes no unknown schedule or disabling.
A record of a change can guard its others, as in `client rotate` and `restore enable`. So outranked records are ignored only if the remaining ones are all cancellations, or if none remains.

**No restriction is lost with exit code 0.** The command succeeds only if nothing is withheld and every node has the state of the file. That state is the union of both branches, in which a restriction outranks what was made without it (T13).
The log keeps the certificate of the entry before each destruction, replacement and retirement, so those hold back no earlier change, even an expired one.

## Excerpts, which were undone

The log is a chain, so one withheld entry holds back every later rotation, and with it all that the new operators have forbidden or cancelled. Commit 8fd1d3cf let a node verify certified entries on a copy of its state,
and take their rotations, prohibitions, policies, schedules and cancellations without the entries (`POST /v1/cluster/excerpt`). Four expected failures passed, and so did the model without its exemption.

A model tester then found seven regressions in 25 minutes, on real processes:

| Trigger | Result |
|---|---|
| One node takes a cancellation's excerpt; the holders start later, or run 0.2.0-alpha.4 | `cluster sync` delivers the lost destruction, which spreads. **All 5 holders erase the cancelled key** |
| The same, and the restored disks have the destruction | The warning to keep a holder stopped is missing, and the key is erased |
| A minority takes a rotation | `--discard-withheld` deletes its certificate, and neither set of operators can commit |
| A node misses an excerpt with a rotation and a revocation | It stays `merging` after its start |
| An excerpt has two rotations | A false `operator_fork` alarm |
| A narrowing of a client precedes the removal of a policy | Only the removal arrives, and the client signs without a co-signer |
| The history has a `client rotate` of a frozen client | A schedule arrives without its cancellation, and a healthy key stops signing |

**Why it was undone.** The first five have one cause: an excerpt changes the state of some nodes in a way that does not spread, and the command takes the union of the nodes' states for delivered.
The last two have another: a selection of a history's changes is a state that no operator approved. Repairs would need a state per node in every check, and a spreading of excerpts, which 0.2.0-alpha.4 cannot join.
The old bug needs a destruction on the restored disks and an ignored warning; the new one erased a key after a plain `cluster sync`. The model could not see this, because all its nodes share one state.

| Other option | Result |
|---|---|
| Let the new operators sign the attempt that commits their rotation again | Needs a key and a quorum of nodes, and voters refuse an expired rotation or cancellation |
| Count an excerpt as delivered once enough nodes have it | No count suffices while a holder is absent, because the destruction spreads to it |

## Verified cancellations

What replaces excerpts only prevents an erasure. If a change is withheld and the merged state cancels a destruction of the nodes, `cluster sync` posts what they lack to `POST /v1/cluster/cancellations`, also before a discard.
**A node merges that into a copy of its state, as a submission. For each of its winning destructions that is still valid there and no longer wins, it stores the key and the sequence number, and drops the copy.**

While that destruction wins, the node neither votes for it nor erases the key. If it is a holder, it also confirms no erasure to its peers, exactly as with an omitted cancellation (T6).

**Argument.**

- *One holder with a share suffices.* Each vote and each erasure needs a confirmation from every holder that is at most 5 s old (T7). 0.2.0-alpha.4 requires that too. For erasures, such a holder equals the stopped one that the warning asks for, but it blocks [the retirement instead of the move](bugs/move-dropped-a-withheld-cancellation.md).
- *It causes nothing.* The note is read in two conditions of an erasure and in one of a retirement, and can only make them false. It is in no digest, tag, download or peer message, so no record, admission or merge changes.
  The command ignores the answers, so its checks, warnings and exit codes are those of nodes without the route. That excludes the cause of the excerpts' regressions.
- *It needs the operators.* The copy takes only what `POST /v1/cluster` takes from anyone: certified entries that continue the node's log, and pending changes of the operators that those prove. So the sender could have cancelled that destruction outright.
- *It ends.* A cancellation that arrives or is repeated outranks the destruction, and the next destruction has a higher sequence number. A note on a key that the holder has already erased delays nothing, [unless 3 holders have missed it](bugs/erased-holders-protected-no-restored-share.md). A rotation that merely omits the destruction yields no note.
- *It lasts.* The note is a local record of the stored cluster state, like a schedule's receipt, and the node answers after that write. It needs directory format 6; until `finalize-upgrade` it stays in memory.

**Costs.** Until the cancellation is in force, the key does not sign, and the erasures of all keys that share a holder with it wait. A heartbeat has one tag for all keys, and a condition per key would need 3 upgraded holders at the synchronization.
Whoever has an approved cancellation that the nodes lack can cause that wait too. The node's log names the key, and `key disable` ends it.

**Limits.** Restored disks that all run for a period before the synchronization still erase the key, since no node can know of the cancellation. So the warning stays.
The note does not spread: it is lost with the disks of the holders that have it. The history must fit one request of 16 MiB, and an enabling without a commit proves nothing.

## The model test

`session/restore_model` draws a history of up to 6 commands, whose last can be offline, a restore point, up to 3 later commands, up to 3 stopped nodes, and 3 synchronizations with files of any age, with or without a key and after the expiry or before.
It runs the real checks and merges, with constructed statuses and votes. The model is a cluster that was never restored. One more property is that the newest file restores every safe history, so withholding everything fails too.

| Violated property, in 6,000 cases | Before | First version of the rule | Now |
|---|---|---|---|
| No key is destroyed after a cancellation | 31 | 10 | 0 |
| Each key keeps 3 shares | 155 | 0 | 0 |
| No grant outranks a later change | 49 | 1 | 0 |

The one case was real: a lost rotation omits the nodes' later changes from the merged state, so the index of subjects lacked them.
The 10 were dismissed as the model's, since an omitted cancellation still prevents the erasure (T6). That was wrong: an enabled key became destroyed with exit code 0.
The model also exempted every history with a rotation from the delivery of revocations. With both corrected, it [failed in 47 cases and in 1](bugs/withheld-destruction-held-back-a-rotation.md).

Adding offline changes and rotations after the restore then found two more bugs, in 15,000 cases:

- **376 fencings.** Such a rotation omits the lost changes, so no check saw them. An omitted replacement still fences. Omitted changes of nodes and layouts now get all checks. This bug was older than the rule.
- **One grant.** The check merges a lost revocation before its entry, where T13 raises its number above the later grants. Lost grants then seemed outranked, until the entry lowered that number again.
  Only signed numbers now count for that.

The model then allowed a destruction with a rotation, as the code did. Without that allowance it failed in 120 of 6,000 cases, 3 of them erasures after a cancellation.
It now exempts the revocations behind a rotation and a destruction that can be withheld instead, and requires that the error names the key.

The test has no clocks, no locks, no layouts and no `--discard-withheld`, does not read warnings, and it reproduces the order of `run_sync_pass` instead of calling it. The tests of `undelivered` and `commits` run the real commands.

## What it replaces

- The skipping of sequence numbers by enablings.
- The list of cancelled destructions, and the exemption of their cancellations from withheld policies.
- The list of certified replacements whose acceptance of key loss must not cover a running node.
- A synchronization with destructions, and one without.

## Costs

- `cluster sync` completes no destruction, also none that was made with `--offline`. The operator repeats `key destroy`, which delivers the stored change. Until then, the later entries count as uncommitted.
- A late destruction is erased one period later, and at least 10 s. That includes an offline one with which the nodes start, and one that 3 holders miss while they are down. Each node stores one more receipt per destruction change.
- A submitter's clock that is behind makes a destruction seem late to holders that have just started. That adds one waiting period, and so does a kill of all nodes just after `key destroy`.
- A lost rotation, and the revocations of its operators, wait for the repetition of an earlier `key destroy`. To keep that key, the new operators must destroy it and then cancel.
- A cancellation by the new operators waits for every withheld change before it. Its key does not sign until then. If the restored disks have its destruction, it is erased unless a holder stays stopped until another has verified the cancellation.
- A delayed fencing or retirement that really loses keys needs its command again, or nodes that start with the file.
- One more stored certificate for each entry with a destruction, a replacement or a retirement.

## What no rule can do

- A node takes a rotation only with its certificate, or through a retired operator's key. So the new operators' revocations wait while an earlier destruction or replacement is withheld. Delivering a replacement would fence a running node, or lose keys, and no holder can delay a fencing. The new operators stop that node, or repeat `node approve --accept-key-loss`.
- An older file delivers a grant whose revocation only a newer file has. The newer file ends it in either order.
- A node that starts with a file takes all of it. That is the operators' way to overrule these checks. All holders then [count a destruction's period again](bugs/start-with-an-older-file-erased-a-key.md).
  They cannot do more. Take two runs with the same disks and the same file: in one a newer file has a cancellation, and in the other none exists, and the destruction is a forced one or the holders just missed it.
  The nodes see the same bytes until somebody uses the newer file, and the second run must erase. Only a new approval for each late destruction would separate them, and disks that already have the destruction would still erase.
- Lateness compares the submitter's clock with the node's. It is missed if the submitter's is ahead by more than the time from the destruction to the restore, or if a memory snapshot resumes the process. Holders of 0.2.0-alpha.4 count nothing.
