# A peer's completion hid a key that had just settled (R8)

**Found by** the simulator, in 1 of 133,000 seeds. A restored holder gets inventories that list a creation as unsettled, and completes. The creation settles meanwhile. A second restored holder
hears only the first, and reported `complete` without that key.

**Cause.** An unsettled key delays no recovery. The first node knew of the key, but its claim of completion vouched for an inventory without it.

**Fix.** A node starts that claim only when it lacks no listed key that has 3 listings, or that it has not yet queried twice.

**Argument.** The rule only withholds a claim, which matters beside 3 unheard holders. Refuted listings and abandoned creations do not count, and a creation with fewer than 3 listings counts for 2 rounds.

**Test.** `completion::peer_that_lacks_a_listed_creation_claims_no_completion`.

## The claim outlived its condition

Seed 1000061001801 at 35302c95 showed the same report after that fix. The first node completed **before** any peer listed the creation, and its claim was permanent. A blank node
heard it 0.3 ms before the pages of the 3 holders that had the key.

| Rule | Closes | Test in `completion` |
|---|---|---|
| The claim is withdrawn whenever the node lacks a listed creation | The same case with 3 holders that are down | `completed_peer_withdraws_its_claim_while_it_lacks_a_listed_creation` |
| No recovery is complete while 3 unheard, responsive peers can hold one of the node's keys | Any false claim, while the key could be repaired | `claim_of_a_peer_does_not_replace_the_inventories_of_three_responsive_holders` |

Both only withhold `complete`. The second wait ends, because one of 3 holders is honest and sends its pages. Its cost: a node that has completed beside 3 silent peers is incomplete
again from their return until it has their inventories.
