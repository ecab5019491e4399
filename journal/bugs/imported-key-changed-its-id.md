# A second plan or import gave a key another ID

**Found by** a model tester.

**How it showed.** After a layout change, a second restore plan could never restore its keys: the first plan's status records reserved their seeds for other IDs.
A second import of some lost keys gave them new IDs, under which they signed without their policy or despite their freeze. A destroyed key returned under its older ID.

**Cause.** A key ID covers a creation layout, and each plan took the newest one, unless the whole manifest had an earlier import's root.

**Fix.** `import/identity.rs` computes a descriptor's ID for every layout, and takes the one that a record or a holder knows. Otherwise it takes the layout of the
first import into the namespace, which never changes. An import is refused if a record names another key with its seed. A restore treats a key as destroyed if a
later one of its IDs is, and carries over the other restrictions of all its IDs.

Such a key may never have been in its creation layout, as was already true after a second proposal. Repair skipped the certificate check for 3 equal
certificates in the creation layout, because that is a holder set of the key. It now checks those of imported keys.

**The test then found a second cause.** A former holder in an older active layout refused its vote, because the restore's own status record reserved the seed.
So a restore into a cluster that had just gained a node failed until `layout retire`. `CheckSeed` now has the imported key ID, and the voter ignores the status
of that ID unless it has an entry of it. L2 holds: the vote goes only to the dealer that named the ID, an honest dealer prepares no other key, and a
status of that key shows no second key. A destruction, any other key's status and any entry, which V7 needs, still refuse.

**Cost.** One more field in a peer message. The repair of an imported key verifies its certificate.

**Tests.** `key_keeps_its_new_id_through_a_second_plan_a_layout_and_a_second_loss`, `second_import_keeps_the_ids_and_restrictions_of_lost_keys`,
`former_holder_votes_for_a_disabled_key_unless_it_has_that_key`.
