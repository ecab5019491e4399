# Cluster state in pages

**Problem.** The state only grows, and travelled as one frame or body of at most 16 MiB. After 120,000 key status records
(18.4 MB), an absent node stayed in `merging` for good.

| Option | Result |
|---|---|
| Apply each page when it arrives | Not built. Each page would rewrite the stored state, which is quadratic. A page can also hold a destruction, and a later one its cancellation. |
| Collect the pages, then verify them | Not built. State is exempt from authentication, so anyone could fill the node's memory. |
| One transfer at a time | Not built. Anyone could occupy it. |
| Verify each page against one shared copy of the state | Built first. A rotation in anyone's unfinished upload made the peers' pages invalid, so a starting node served without them. |
| Verify each page under its transfer's own operator chain, and apply all after the last | Chosen. Only operator-signed changes occupy memory, once for all transfers with that chain. Signatures are verified twice. |

The operator chain comes first, because it decides what is valid. A request lists only the digests of its own range, so it is
bounded too. A returning node asks all its peers; a link whose page was already staged by another continues at one page a second.
In the test with 6 peers, the node receives less than 1.5 times the state.

A page's verification involves only the operator chain, so the time is linear. CPU seconds of one run in the test profile:

| Status records | Per change | Staging | Applying |
|---|---|---|---|
| 120,000 | 15,000 | 0.15 | 0.17 |
| 1,200,000 | 15,000 | 1.45 | 1.59 |
| 12,000 | 1 | 0.57 | 1.13 |
| 120,000 | 1 | 6.5 | 12.1 |

Applying is one step of the event loop, so a node that catches up on that much is silent meanwhile.

A change is signed as a whole, so it is never split. The separate limit of 4 MiB for unauthenticated frames is gone, because a
blank node must receive any change before it can authenticate a link. The limit on what all such links buffer stays. Such a
link also no longer closes after 15 s while it carries pages.

The SDKs download the whole state whenever its digest differs. A node could make that endless, so each page must bring a further
valid change, and the deadline grows only with valid bytes.
