# Three failure paths of a cancellation lost keys that had their shares

**Found by** a model tester, after cancellations became possible until the erasure.

| Symptom | Cause | Fix | Test in `key_status` |
|---|---|---|---|
| `key enable --force` reached no node, and advised a repetition once all holders run. Their start erased the key | The advice assumed that a holder had stored the cancellation | If none has, the error says to keep a holder stopped and to use `key disable` | `cancellation_that_no_holder_stores_advises_a_disabling_that_keeps_the_key` |
| One erased key refused `key enable` for 30 keys, and 24 were erased later | The check returned the first erased key | It refuses only if all destroyed keys of the change are erased. Otherwise the change is delivered, and exit code 4 names the unconfirmed keys | `erased_key_prevents_no_cancellation_for_another_key` |
| `node salvage` silently omitted a destroyed key that no holder had erased | It took the status as final | It omits a key only if the node has nothing but the certificate of the winning destruction, and names it | `salvage_omits_a_destroyed_key_only_if_the_node_has_its_certificate` |

**Argument.** No rule for erasures changes. One holder with the cancellation prevents every erasure, so the advice to start the holders is safe exactly then.
A salvaged share of a destroyed key is like one on a restored disk: the running node erases it once the destruction is final.

**Costs.** The erased keys of a mixed cancellation lose the status `destroyed`, as after any late cancellation. Omitting them would need new approvals for a signed proposal, while the other keys can be erased at any time.
A node that lacks the certificate has a salvaged share of an erased key on its disk until the erasure is certified again or it receives the certificate.
The first estimate, "until all holders run", was wrong: if all holders are blank replacements, they count a whole waiting period first. [The salvage does not name such a key](erased-key-delays-a-retirement.md), and `key enable` makes it sign again.
