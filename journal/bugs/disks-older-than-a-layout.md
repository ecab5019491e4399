# Holders with disks older than a layout hid a key (S7)

**Found by** model reviews. Both cases were documented limits, and both reproduce in the simulator.

| Layout | Effect | Fix |
|---|---|---|
| Omitted by a rotation, and known to fewer than 3 peers | `key_not_found` | A node fetches the change from any one peer. If a retired quorum signed it and it has a layout, the node concludes no absence while that peer announces it. It does not apply it |
| Retired, with the key restored to it in another cell | Listings omitted the key | A holder that counts 3 shares suggests the key to its new holders, which verify the certificate and store a forwarding record |

**Cost.** A corrupt node with a retired quorum's keys can stop its peers' creations, refreshes and listings until it is fenced. Without those keys, it can for the first 2.5 s of a peer's process.

A listing in the first seconds after the restore still omitted the key, until [a later fix](listing-omitted-a-key-of-a-retired-layout.md). All 5 present holders then run from disks older than its arrival, and only another cell knows it. These options were not built:

| Option | Why not |
|---|---|
| Ask the retired layouts' cells for every page | It would link each entry node to the whole cluster, for good |
| The former holders fail their own cell's pages until they have suggested the key | The key's page can precede theirs, and the client retries only the failed page |
| Holders that learn a retirement after their start fail pages for some seconds | The former holders can start later than that, and a current cluster file hides the restore |

Tests: `omissions::key_of_an_omitted_layout_is_not_denied_by_restored_holders` and `mixed_backups::listing_has_a_key_that_was_restored_to_a_retired_layout`.

**Second reader** (model review): accepted. An unconfirmed layout only withholds conclusions. A forwarding record needs a verified settle certificate, and erases no share.
