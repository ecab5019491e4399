# Stranded creations, and the simulator's exceptions

## One request, two keys (L2)

We had documented that a second key needs 2 corrupt holders and unreachable honest ones. A model review showed that one corrupt
holder suffices, with every node answering: it has 2 holders drop the creation and denies its own share. The creation is then
`abandoned`, its layout is retired, the retry creates a key, and the corrupt holder presents the third share. Dealers that lack an
intermediate layout needed no corrupt node at all.

| Option | Result |
|---|---|
| Count abandoned creations in a retirement | Not built. One interrupted creation would block it for good |
| Erase abandoned creations | Not built. Their shares can be the last ones of a confirmed key |
| Never deal an unsettled version whose holders are those of no active layout | Chosen. The recipient checks this when it stores the share, because the retirement can overtake the sub-shares |
| Votes carry the voter's layouts | Not needed. A dealer merges the voter's state before it reads the vote (T3), so it compares its own layouts before it reveals |

The rule needed two additions. A stranded creation with 3 shares counts as `abandoned`, or it blocks every later retirement. A holder
that supersedes a stranded move deals from the settled version, or every recipient refuses it without end.

**A later layout with the original holders** made the creation current again, and it settled. If that layout came before the retirement,
the same unsettled version can be a confirmed key, so the holders must not refuse it. We first believed that the cluster state does not record
the order. It does: every release retires all active layouts but the newest in one change, so that change implies the newest layout's number.

| Option | Result |
|---|---|
| A holder refuses while it has another key with the seed | Not built. The creation can settle before the other key has moved there |
| Refuse whenever a layout in between has other holders | Not built. It can strand a confirmed key that no count had included |
| Wait until the layouts in between are retired | Not built. After a further layout, the waiting creation blocks that very retirement |
| Ask the other layouts' holders before confirming | Not built. Holders would need sessions, and a proof to abandon the creation |
| Stranded for good, if the layout that a retirement left active has other holders | Chosen. No message or record changes |

If two layouts share a number, either may have been the newest, and the version is stranded only if both have other holders. A test covers that limit.

## Checks that had been weakened

| Exception | Replacement | What it found |
|---|---|---|
| An outdated proposal was posted only after every node had its successor, and never during a rotation | Any time. An erasure needs a majority that had the destruction without the cancellation | 1 of 12,000 seeds: a node ended its repair on a destruction, and reported the missing share `recovered`. A directed test showed that this needed no majority |
| A key that was returned with 3 faulty holders was never checked | Checked once 3 honest holders have it | Nothing. No seed of 60,000 reached it, so a test of the checker covers it |
| Operators replaced any dead holder of an interrupted creation | Only one that a status names | Nothing told real operators which node to replace |
| A node had to serve only once the state had reached its cell | Removed | Links between cells had no fallback |
| All nodes restarted with a higher version limit, above half of the tiny one | A key at the limit must sign, and converge after a drain | 1 of 30,000 seeds: a plan named only as many refreshes as one entry can hold, 5 holders had 5 different ones, and one refused every plan. It now names each holder's highest |
| V2 counted any node's forwarding record | Only the returned version's holders count | Nothing |

Only 3 of 30,000 seeds had an abandoned creation, and none a conflict. With 6% of the seeds stalling creations, 56 and 7 do.

| Planted defect | Result |
|---|---|
| A holder erases without a majority | 3 of 368 seeds fail |
| A peer that keeps an omitted cancellation counts toward that majority | 0 of 7,000; only its directed test fails |
| A status names no deciding holder | 2 of 2,339 seeds that stall creations |
| A layout admits 2 unsettled versions instead of 4 | 3 of 591. If the check also expects 2, 17 of 4,000 seeds drain a holder, and all pass |
| A version is confirmed by 2 holders | 3 of 190 |

## Wrong guesses

- We expected an abandoned approval to be harmless at any time. If it arrives before any node has the real one, the nodes refuse the
  real one (T7), and the operators must approve again.
- An entry node that has a destruction without its cancellation omits the key from listings. It cannot know better.
- A key that has used up its unsettled versions cannot free them: only a settle certificate erases a committed share (V1). A new layout
  has a new allowance.
