# Four restored holders permitted the retirement of the fifth

**Found by** a model tester.

**Symptom.** Four holders ran from backups older than a key, and each had repaired a share of another key. `layout retire` removed the silent fifth holder, the only node
that knew the key, without `--accept-key-loss`.

**Cause.** The guards of retirements, fencings and `can-stop` read the nodes' statuses. Those still described an original store, although each process knew that its
[store was outdated](outdated-stores-vouched-for-absence.md). A restart forgot that knowledge.

**Fix.** While such a node may overlook keys, its status has `has_lost_store` and lacks `has_complete_inventory`, like that of a node with a truncated share file.
It writes the existing marker `store-lost`, and `inventory-complete` once it has learned all its keys. No format changes.

**Argument (R8).** The two fields only ever make a guard refuse. They return to their earlier values when the process has heard every peer or has inherited
a complete inventory, which are the conditions under which a replacement is trusted. A later process reads the markers exactly as after a truncation.

**Wrong first version.** A model review rejected that argument: an unrecoverable key counted only while it existed, and wrote no marker. Its destruction or a restart ended the refusals.
A process now remembers that it lacked its own share of such a key, and writes the marker. A holder that has its share does neither (`withdrawn_claims_of_a_complete_inventory_deny_no_key`).

**Cost.** After 4 restores in a cell with a dead node, its retirement or replacement needs `--accept-key-loss`. A restart no longer ends that, nor the retryable listings.

**Simulation.** In 1 of 40,000 seeds, a dead node beside replacements and a restored node could no longer be retired. That refusal is this fix. The simulated operator therefore
also passes `--accept-key-loss` beside nodes that have repaired a share without hearing the dead one. The checks for lost keys are unchanged.

**Open.** Backups that lack no share of a running node leave no sign. The disks and messages then equal those after a power loss from which one node does not return,
where that node must be drainable. `four_restored_holders_that_lack_no_other_share_permit_no_retirement` is expected to fail.
The marker follows the first repair by up to 0.5 s, so a node that finishes all repairs and is killed within that time joins this case.

**Tests.** `four_restored_holders_permit_no_retirement_of_the_silent_fifth` and `restored_nodes_permit_no_removal_of_a_silent_node_even_after_a_restart`.
