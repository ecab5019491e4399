# A starting replacement counted a destroyed key as unrecoverable (T3, T7)

**Found by** the test of the documented commands, in which `node approve --watch` reported one unrecoverable key just after a destruction. That this was its cause is by reading.

**Cause.** A node trusts a destruction only once it serves. A round that ended earlier found the last shares of the key, and reported it lost until the next round.

**Fix.** Such a key stays `pending` until the node serves.

**Test.** `key_statuses::starting_replacement_reports_no_destroyed_key_as_unrecoverable`.
