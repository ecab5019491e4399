# The last holder of a key was fenced without an option

**Found by** a model review of the fencing guard.

**How it showed.** Four holders lost their disks while the fifth was down. Their replacements knew no key, so `node approve` fenced the fifth as harmless,
and the runbook then has its disk erased. With two old disks or backups, that disk would have restored the keys.

**Cause.** The guard asked only whether a key with 3 shares could be overlooked.

**Fix.** If the fenced nodes, and the replacements that never had their inventory, can be all 5 holders of a key, the approvers must accept that unknown keys
may be lost. Four replacements one by one, each with a complete recovery, have the same statuses. So the guard inspects the keys: if these are exactly 5
nodes and a key of theirs is known, nothing is refused. An earlier attempt only printed a warning.

**Cost.** A node that stayed down during 4 such replacements needs a client key with `inspect`, and after more of them `--accept-key-loss`.

**Tests.** `fencing_of_the_last_original_holder_needs_the_signed_option`, `node_that_was_down_during_four_complete_recoveries_needs_no_option`.
