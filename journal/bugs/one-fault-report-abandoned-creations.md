# One report of a fault abandoned bulk creations

**Found by** reading, after `bulk_creation_leaves_no_unreported_key_after_a_holder_stalls` had left 728 surplus keys on a machine with far too little CPU.
Whether that run had this cause is unknown: 2 s of a reported fault may abandon a creation.

**Cause.** Those 2 s were counted from the first failure of any kind. After 2 s of silence, one report of a lost link replaced the request ID.

**Fix.** They are counted from the first of consecutive reports.

**Test.** `request_id_is_abandoned_after_two_seconds_of_a_fault_or_twenty_of_silence`.

**A related lead.** `key create --count 4 --timeout 3s` once ran for over 100 s in a partition. In 5 partitions of 6 nodes it took 3 to 12 s. If no holder reports the fault,
each of the 4 request IDs is retried for the promised 20 s, plus two timeouts, which makes 104 s. [A later fix](creations-left-unknown-keys.md) bounds it by the timeout.
