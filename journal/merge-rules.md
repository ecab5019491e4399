# Two general rules for ties and omitted changes

## Problem

Each fix of [outdated proposals](outdated-proposals.md) added a rule: larger steps of the sequence number for restrictions, a tie rule
per record type, a second interpretation of every record for omitted changes, and a guard wherever a node concluded something from an
absence. Every new record type would have needed all of them. A model review proposed two rules instead:

1. A record names the digests that it replaces. A subject's value is the most restrictive of its unreplaced records, and an omitted
   record counts only toward that restriction. A record without digests replaces all lower sequence numbers.
2. A negative or irreversible conclusion needs evidence with the current conclusive tag. A node has none while it merges, or while any
   omission is unresolved.

Stored changes must keep their meaning, and deployed clients must derive the state that the nodes derive. Neither rule passes as written.

## The merge

| Part of rule 1 | Counterexample, found by reading | Result |
|---|---|---|
| A record names digests | File A disables a key, with number 1,000,000. File B lacks that, disables it too and enables it, with 1,000,001. By digests, A's record stands and the key is disabled. A client of 0.2.0-alpha.1 takes the highest number, and derives `enabled` | Not built |
| No larger steps | A revocation keeps its encoding (C2), so it has only its number. With a step of 1, two grants from an outdated file outrank it on every deployed client | The steps stay, in the proposer only |
| The most restrictive record wins | `key enable` and `key destroy` both follow one schedule, so they have one number. The key is enabled today. It would be destroyed, or at least disabled | A destruction ranks below the other statuses of its number |
| The same for approvals | The abandoned approval would fence the replacement | Incarnations keep their order |
| Ties and omitted records use one restriction | None | **Built** |

Digests give another state exactly where they would help, so they need a release that may stop older clients. Until then, the gaps that
`docs/internals/threat-model.md` lists for outdated files remain.

A record type now states its rank and what it forbids (`cluster/subject.rs`). Before the change, a test hashed the result of every query
after every batch of seeded histories with ties, outdated rotations, adoptions and liftings. The new merge gives the same hash for
30,000 seeds. The test keeps 1,000 of them, with the old merge's hash.

## The conclusive tag

Under rule 2, one omitted `key disable` stops every creation, refresh and listing until the operators resolve it, although it cannot hide
a key. `omitted_disabling_stops_no_creation_refresh_or_lookup_of_other_keys` fails with that rule. So `get_conclusive_tag` takes the
conclusion: an omitted layout can refute that no other version exists, and an omitted key status that no cancellation exists.

The reconciler keeps the plain tag. Its rounds run while the node still merges (T3), and they erase nothing on their conclusion.

Applying the rule to every participant found a wrong answer that the separate guards had missed. Holders with an omitted layout did not
deny a key, but the entry node had no guard. With 4 holders restored from disks that predate the layout, it answered `key_not_found` for
a confirmed key, and listed a page without it. An entry node that never applied the layout still does, since it cannot know.
