# After a long outage, a large rebuild continued key by key

**Found by** `benchmarks/replace_beside_faults.py` and a variant with shorter outages: 6 nodes with a million shares each, of which a zone stops during a rebuild. The pass waits 60 s for it.
If the zone returned some seconds later, the node repaired 3,000 shares per second, and lacked 458,000 after 45 s.

**Causes.** A returned holder starts a further pass if the suspended keys are an eighth of the stored ones.

- The pulls need minutes to list 600,000 blocked keys, so only a few thousand were suspended.
- That decision waited for the running scan, whose keys were queued behind all single repairs. The first fix alone changed nothing on real processes.

**Fix.** The estimate extends the density of the lowest suspended keys to all higher key IDs, and the decision is made at once. A tick also looks up no stored key that no pull has reached, which had a quarter of the event loop's samples.

**Argument (R6, R11).** These rules only choose when a pass starts, and when a stored key is examined. A pass stores only verified shares of keys without a task, and the scan that follows it is unchanged.

**Result.** Each is one run on a busy machine, in tmpfs and without LTO, with 4 cores for the replacement. After an outage of 66 s, the recovery was complete 26.7 s later, with a peak of 1,372 MB.
After 105 s, it had 997,564 of 999,618 shares 29 s later, when the run's time limit ended it. Its event loop was saturated, and the further pass requests the stored keys too.

The whole benchmark ran once, with all 6 nodes on 4 cores that other programs also used. The approvals beside a lost key took 9.1 and 6.1 s, and the peak was 1,325 MB.
**After its outage of 120 s, the recovery took 116 s, against a target of 30.** A rebuild without an outage took 28 s there instead of 7, so idle cores would probably be near the target; that was not measured.
In an earlier run, an approval took 95 s, probably because 3 restarted nodes were still verifying their shares on starved cores.

The benchmark now limits each node to 2,000 MB with `RLIMIT_DATA`, which was within 4% of the resident size. With 400,000 shares per node at 144918aa, on 4 busy cores, the approvals took 2.3 and 2.1 s,
the recovery was complete 14.1 s after the outage, and the peak was 694 MB.

**Test.** `unlisted_keys_are_repaired_in_ranges_when_a_holder_returns` had 1,509 requests for single keys. It covers the first cause only.
