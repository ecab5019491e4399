# A former holder erased a prepared third share (V1)

**Found by** a model tester. One holder is backed up while a creation is prepared, and two after it has settled. The key moves, the moved version loses 3 shares, and the three
backups are restored. The first node to start stored the forwarding record and erased its share, so the key was unrecoverable.

**Cause.** Each place that erases had its own idea of a share, and this one counted only committed ones. Reading all of them showed 4 more cases, each reproduced in the simulator:

| Place | What it erased without evidence |
|---|---|
| A forwarding record, a peer's settle certificate or a salvage | A released share |
| The timeout of 60 s | A restored prepared share of an unrecoverable key, before the other backups arrived |
| A holder's answer that it lacks a creation | A restored prepared creation |
| The erasure of damage | A damaged or set-aside record, once any forwarding record existed |

**Fix.** `reconcile/erasure.rs` has the one test, `can_erase_below`, for a holder, a former holder and the store's retained records. `KeyEntry::has_share_erased_by` counts every share.
Timeouts and refusals go through `drop_prepared_shares`.

**Argument.** A version that this process prepared and never committed has no settle certificate, so it has replaced nothing, and is dropped as before. That reasoning fails for a share from
the disk, which can be a backup. Such a share stays while a settled key shows no 3 shares. If the entry has no settled version, silence about the key proves nothing, but keeping the
share would reserve its seed and block a retirement. So it is released: stored, hidden, and used again only once the key has a settle certificate, which shows that it has won its seed (L2).
Two other places drop prepared shares and are unchanged. A confirmation follows the answers of 5 holders that have the version, and a new dealing those of 3 dealers.

V1 again says "a share", without "of a key that has settled". Those words were added for the release of a creation, which no longer erases.

**Cost.** A creation that a restart interrupts while it is prepared can leave one record per holder for good. An entry keeps the last 8 released shares; only repeated imports or moves of an
unsettled key have more than one. A former holder keeps damaged records until all 5 new holders answer.

**Tests.** In `mixed_backups`: `former_holder_keeps_a_prepared_or_released_third_share`, `restored_prepared_creation_outlasts_holders_that_lack_it` and `unrecoverable_key_keeps_a_prepared_share`.
Also `damage::forwarding_record_alone_does_not_make_damage_erasable`.
