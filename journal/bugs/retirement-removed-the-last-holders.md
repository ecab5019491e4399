# A retirement removed the last 2 holders of an unrecoverable key

**Found by** a model tester, first by reading. Three holders were replaced, and the other two were drained and stopped. `layout retire`
exited with 0, and the key no longer existed.

**Cause.** The replacements had no share of the key, so each truthfully counted no key that awaits a move.

**Fix.** A retirement is refused if all 5 holders of a key can be nodes that gave no count or that know an unrecoverable key, and at least one
gave none. Counting every node with an unrecoverable key as silent would have blocked all retirements while such a key exists.

By reading, a readmitted node with salvaged shares was removed unchecked too. A removal is now refused while its node reports such shares.

**Limit.** Replacements that restart while both survivors are down no longer know the key.

**Tests.** `retirement_waits_for_the_last_holders_of_an_unrecoverable_key` and
`node_outside_the_layouts_is_not_removed_while_it_has_shares`.
