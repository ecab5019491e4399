# Outdated proposals: ties, omitted changes and old rotations

## Problem

Approvals never expire, proposal files are not secret, and anyone can submit one. Release 0.1.0 guarded against an outdated
proposal only in the CLI, against the CLI's own cluster file. On 5 real nodes, with one approver's older file:

| Proposal | Result |
|---|---|
| a destruction that `key enable` had cancelled | all 5 nodes erased the key |
| a rotation from before a revocation | the revoked client signed, and the cluster was `healthy` |
| a rotation to keys that nobody had | stored; no further change was possible |

A tie between two approvals of a node went to the greater public key, so an abandoned one fenced the replacement half of the
time. None of the rejected options below was built.

## Destruction

T7 says that a destruction names the schedule that it completes. It does so by its key and sequence number: the schedule is
the record before it. A cancellation of that schedule has the destruction's sequence number, so the whole rule is that a
destruction loses every tie. Two schedules with one number count as one, with the later end.

A field with the schedule's digest would have left destructions of the old form, which have no such field, to a second rule.
That rule would have had to let them win, or to be this one. The cost is that a key which 0.1.0 erased despite its
cancellation now shows the cancellation's status.

That rule alone lost the key when 3 holders received the destruction while they were cut off from the cancellation. So a holder
erases only once a majority of its cell has announced exactly its state. That majority meets any majority that stored the
cancellation, as in T3. Waiting for 4 or 5 of the key's holders would protect more, but 2 corrupt holders could then prevent
every erasure. A cancellation that only a minority has stored can still lose, and `key enable` then fails.

## Approvals

| Option | Consequence |
|---|---|
| in a tie, no incarnation is current | the abandoned approval still fences |
| the first to arrive wins | nodes disagree for good |
| the time as the incarnation number | needs no new field, but one wrong clock outranks every later approval |
| **the number, then the time of the proposal** | a new field, which the Rust code of 0.1.0 refuses |

Time does not separate two approvals of 0.1.0, and it is wrong if the operators abandon the later proposal. So a node also
refuses a submitted approval that would displace its current incarnation without a higher number. The merge cannot have that
rule, since it depends on order. An abandoned approval can also carry the abandoned host's addresses, which now lose with it.

## Omitted changes

| Option | Consequence |
|---|---|
| refuse a rotation that omits an applied change | retired keys sign one change for one node, and split the cluster |
| spread omitted changes, for their prohibitions only | retired keys can disable any key at any later time |
| **keep them on the nodes that applied them** | a node that was down or is replaced lacks them until the adoption |

They are outside the state digest, so nodes that differ in them do not wait for each other. A valid record with a higher
sequence number does not end a prohibition, because its approvers never saw what they would override.

The new quorum could adopt a change by approving its body again, and that works. But an offline approver could not tell it
from an outdated proposal, whose sequence numbers the CLI refuses. So an adoption is a new change: the digest, then the same
records. A lifting contains the omitted body, so that its approvers read what they permit. An adopted or lifted change stays on
the disk, since the next rotation can omit that decision too.

The simulator found one effect that the design had missed: the holders of the remaining layout agreed that a key created
in the omitted layout did not exist. No node now gives that answer while it has an omitted layout.

## Rotations of 0.1.0

They lack the new quorum's approvals, and no signature shows whether one was stored or is still a proposal.

- A new rotation says in its signed body that it needs the new quorum. Otherwise each proposal would pass as history once the
  old quorum had approved it. Every rotation after it needs the new quorum too.
- A submission, an unauthenticated link, and the cluster file of a node that has stored state can add an old one only together
  with some change that its new quorum approved. That proves possession just as well, and lets `cluster sync` update a node that is far behind.
- SDKs accept it as history, and so do nodes from an approved peer. Refusing it on serving nodes would fork a cluster in which only a minority had stored it
  before the upgrade.
- A node without an approval takes history from any link. The first attempt made it strict too, and the simulator showed a
  replacement that had seen the abandoned approval first refusing its own approval for good.

So until the cluster's first new rotation, one that the old quorum approved with the old CLI can still enter through an approved
node that is corrupt or starts blank from that cluster file. That takes
the quorum's signatures, and the quorum is the root of trust.
