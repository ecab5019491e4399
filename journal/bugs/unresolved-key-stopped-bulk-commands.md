# One key that only the catalog knew stopped imports, the refresh schedule and `backup status`

**Found by** a model tester (`backup/2`, `backup/6`, `backup/7`), after the 5 holders of one key were replaced in a cell of 12. Every import failed, also that of the lost keys.
The schedule's first pass never ended. `backup status` printed no count. A model review (DR 15) noted that only one consumer of a listing repeated a failed page.

**Cause.** A scan ends with `Error::UnresolvedKeys`, and each of its five consumers handled that in its own way: propagated, tolerated, or retried forever.

**Fix.** `KeyListing` is the one consumer. It repeats a failed page after the first, and returns the unresolved IDs as a result.

- `backup status` counts them as keys, and the schedule ends its pass with exit code 4.
- An import asks their holders. An unresolved key keeps its name and its ID. It stops an import only while silent holders may have it, since its public key could be among the imported ones.

**A second cause** showed only in the test. With the listing fixed, the nodes refused to import the lost key itself: no holder coordinates a creation while it is repairing
a key of that seed, and only a restore was exempt. K5 promises the import of that key ID too. A holder now coordinates it once it has found the key unrecoverable.
The recipients' checks are unchanged. If the lost key had been refreshed, the holders then deal a version above its row (K6).

**The first fix caused a bug**, which a second model tester found. The public key of a lost, named and disabled key could be imported under another name, and signed.
We had assumed that the holders' answers make an unresolved key harmless, but its public key stays unknown. An import of new keys is now refused while an unresolved key may be restricted,
unless the manifests of the earlier imports account for it. The lost keys themselves can always be imported again.
That tester also found that a restore from another cluster gave a key the name of an unresolved one, which the holders refused. Such a name now counts as taken.

Tests: `lost_keys::disabled_unresolved_key_is_not_imported_under_another_name`, `lost_keys::archived_key_arrives_without_the_name_of_an_unresolved_key`,
`lost_keys::imports_continue_beside_a_key_that_only_the_catalog_knows`, `lost_keys::bulk_commands_finish_beside_a_key_that_only_the_catalog_knows`, `backup::export_repeats_a_failed_page_of_its_listing`.

**Open.** A restore from another cluster does not inherit the restrictions of an unresolved key with the same public key under another name, as a third tester showed.
Blocking that restore would also block the one that brings the lost key itself back, so it needs the plan's targets. `lost_keys::known_issues` has the test.
