# A certified log in front of the merge

## Problem

A change took effect on the operators' signatures alone, and named no predecessor. A rotation fixed its list of carried changes when it
was proposed, so it could invalidate applied changes. Only the CLI checked preconditions, against whichever nodes answered. Twelve known
issues and about 37 bug journals have that cause: a revocation that a rotation ended, a drain beside a retirement that gave a second key,
retired keys that obtained the shares of an isolated node.

Three things had to stay true: a restriction applies at once and no rotation ends it; a replacement needs no quorum of nodes; no fork stops signing.

## Design

**The log orders and admits. It never makes a change valid.** Validity is still the operators' signatures under the newest link, and the
records still come from the set merge. So released SDKs, which never see the log, derive the same records, and every failure of the log
(a fork, a forged certificate, a restored voter) degrades to the behaviour of the release before it.

An entry is `{index, parents, layout, changes}`. It travels as a `SignedChange`: its submission signature is an operator's *attempt*, with
the round as the time, and its approvals are the nodes' votes. Pages, staging, gossip, files and archives therefore needed no second type.

### T11. Voting

Voters are the members of the oldest active layout, at most 64. `Q = max(n/2 + 1, min(ceil(3n/5), n - largest zone))`. A voter keeps
`(vote, lock)` for its next index, stored in one write with its cluster state, and signs only after the fsync.

- **Prepare** `(round, entry)`: the round exceeds that of `vote`, and the voter has no lock on another entry, or the request has a prepare
  certificate of this entry from a round strictly between the lock's and this one.
- **Commit**, given Q prepare votes: the attempt is `vote`, or has a higher round. It becomes `vote` and `lock`.

Q commit votes certify the entry and its ancestors. With fewer than `2Q - n` faulty voters (corrupt, restored, or replaced without a commit):

1. Two prepare certificates of one round share a correct voter, which signs one attempt per round. So they name one entry.
2. Let entry A have Q commit votes in round r, and let r' > r be the lowest round with a prepare certificate of another entry B. A correct
   voter is in both quorums. It locked A first, or the commit rule would have refused round r. Its lock is then from a round in `[r, r')`,
   so it is A. Releasing it needs a certificate of B in a round between r and r', which contradicts the choice of r'.

`voting_model.rs` searches every run of the real `decide_prepare` and `decide_commit`, and finds a fork for each weakening.

A voter that is not shown a certificate also checks that `parents` are its heads, the approvals, and the expiry by its own clock. New changes
travel without their submission signatures until the commit phase. Otherwise a corrupt voter could hand a refused rotation to SDKs, which
take any valid change, and they would never follow the rotation that is proposed in its place.

The submitter (`Committer`) checks the preconditions against exactly the parent state, again after each lost race, and finishes a reported
lock first. `Record::OverrideLock`, which the operator quorum approves, lets voters abandon a lock whose checks now fail.

### T12. Admission

Once its log has an entry, a node takes a change only if

| The change is | From | Why no commit |
|---|---|---|
| Listed by a certified entry whose parents and other changes are present | Anyone | |
| A revocation, disabling, freeze, added policy or confirmation | Anyone | It must apply at once |
| A replacement or an address change | Anyone, while 2 cell peers have the node's operators, or the node has no key | It needs no quorum. Repair needs those 2 helpers anyway |
| Any other | Its own `cluster_file` | Host access is the last resort, as `--offline` always was |

With an empty log it admits every valid change, as before. That is the bootstrap and the migration: the first command commits entry 0, which
lists everything, and voters refuse it while they have an unlisted change.

Entries apply in order and whole, so no node sees a retirement without the drain before it.

A forced change stays on the nodes whose files have it. Their peers go on signing with them, but conclude nothing from an absence
while a linked peer offers a layout that they lack.

### T13. An outranked restriction

A revocation or disabling from an outdated file can have a lower sequence number than a grant. It now counts with the number that it would
have had after every grant or enabling that precedes it in the log; an uncommitted one follows all committed ones. Only a record that is
proposed with that knowledge ends it. This is a function of the entries and changes, so archives keep it, and no clock takes part.
Schedules and destructions are not enablings, so an outdated disabling still undoes no destruction.

### T14. Rotations

Voters refuse a rotation unless every change that they have, committed or pending, is carried, or adopted in the same entry. Only
single-operator freezes are exempt, or a stolen key could outdate its own removal forever. What a rotation still omits (those freezes,
a restriction that arrives after the prepare votes, the other branch of a fork) stays in force as an omitted change, as before. Any entry can list an omitted
restriction of signing, and a listed one spreads from a single peer like any committed change. That replaces the witnesses.

A voter that has seen an approved rotation from an operator who stays serves only the new operators for 60 s. Voters refuse to lift a layout.

### Forks

Certified siblings are both applied under the merge's tie rules, an alarm is raised, and the next entry names both. If one branch has a rotation,
the other's changes become omitted changes on all nodes. No node stops signing, helping or voting. Two different rotations still split the
cluster, as before; that now needs a fork too.

### State that grows by appending

The state digest hashes the heads and the uncommitted changes. Peers and SDKs name entries at doubling distances, and get what follows the newest known one.
Each write appends only new changes and the vote. The figures are in `docs/reference/scaling.md`.

| Option | Result |
|---|---|
| The node sends a complete list once the appends equal the state | Built first. That list took 189 ms on the event loop with 100,000 changes. The storage thread now compacts its own list |

`journal/long-history.md` has the later work on copies, merges and the start.

### The start of a cell

`start_quorum = "cluster"` also requires a majority of the voters, which shares a node with every commit quorum. It is off because one
cell of two could then never restart alone, and a default must not turn an outage of other cells into one's own.

## What the model and the simulation found

| Finding | Fix |
|---|---|
| Wrong guess: letting a voter prepare two entries in one round forks the log. It does not in 2.7 million states of 4 voters and 3 rounds, because the commit rule checks the vote again | The weakening was replaced by one that accepts lower rounds |
| A lock with an omitted freeze blocked every later commit: the next submitter removed the submission signature that the voters needed | A lock's changes keep their signatures |
| A restored node deferred a replacement, handled its peer's messages anyway, and blamed that peer for an unknown incarnation | A link with a deferred replacement is not merged. That also made a separate retry unnecessary |
| After that fix, a held message made the node repeat the pull at every answer: 3 million events in 1 of about 20,000 seeds | Only the timer repeats a deferred pull |
| A rotation and a replacement that were forced on one node stayed deferred at its 2 remaining peers, which held its messages and could not sign | Signing messages pass a deferred replacement: they name no incarnation, and every other change of that peer is merged. Counting the offering peer as a voucher was rejected, because a rotation forced on a third node would still stop signing |
| "No retired layout certifies an entry" refused an honest entry, since the newest layout is active even if it is retired | An ancestor must also have a later layout |
| A restored node whose 3 peers were all replaced without a commit never serves | By design: it needs the cluster file |
| The optional field `log` made import plans unreadable, which embedded the cluster file in a binary encoding | Plans have their own type |

A second model review traced four more bugs, and a test reproduced each. (1) Any 3 reporters made a command list an omitted change, so one
corrupt zone and one retired key could freeze the cluster. The former witnesses' rules now apply to the reporters. (2) A rotation lost its
certificate to a child whose certificate needed a pending replacement by the new operators, so a node that had missed all three could verify
none. Rotations now keep theirs. (3) A forced node addition was deferred like a replacement, although no count of peers admits it, and one
link stayed unmerged for good. Only pending kinds are deferred now. (4) A start reported appends from the page cache as stored. It now rewrites the base.

## Where this departs from the first design

| First design | Built | Why |
|---|---|---|
| A rotation's committed ancestors count as carried | They must be carried or adopted | Node keys would make the changes of retired operators valid. Released SDKs need the adoptions anyway. Only the operator quorum can outdate a rotation, and it can pause or adopt |
| Nodes take only restrictions before entry 0 | They take everything | A node that was down before the upgrade needs the history, and nothing distinguishes that from a forgery |
| A record `ForceCommit` and forced entries | The cluster file's changes, without an entry | The file was already trusted at every start. A later entry lists them |
| Commit needs `vote == attempt` | Or a higher round | A corrupt voter that prepares first and never commits would block a submitter that proceeds with the first Q votes. The model covers it |
| A voter is held for 2 s or 10 s | Random backoff, and the 60 s priority | Same termination, less state |
| Rounds within 5 minutes of the clock | At most 100 years ahead | One wrong clock would block an index. The bound only has to keep a higher round possible |
| Entries repeat outranked restrictions | T13 | No operator signs a repetition |
| Entries name the next voters | Any approved incarnation of a voter counts | A pending replacement must be able to vote, or 3 lost disks of 5 would end governance. Q former keys of one layout exceed the threat model |

## What stays open

- Among 5 nodes, or 7 in 3 zones, `2Q - n` is 1, so one corrupt or restored voter and two concurrent submitters can fork the log. No quorum
  avoids that while 2 of 5 may be down. The result is the former merge.
- A restriction that only nodes outside the rotation's quorum have stays on those nodes. It has the same bytes as a forgery by the retired keys.
  Its own command has failed, because it could not commit.
- A corrupt peer can spread a replacement after its expiry, if an operator signed its submission. A node that returns late must take
  an uncommitted fencing from its peers.
- SDKs do not require commits, because they must learn forced changes. A corrupt node can show them an approved change that reached the commit phase and was then superseded.
- If the rewrite at a start fails, as on a full disk, the node still starts, and reports the appends that it has read as stored.
