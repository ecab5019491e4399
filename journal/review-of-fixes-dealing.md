# Model review of the fixes: dealing and secrets

The review covered V6, V7, L2, L4 and S9.

## What got through

| Attempt | Result | Fix |
|---|---|---|
| One corrupt holder opens two creations of a seed. Two holders prepare A, drop it and prepare B; two do the reverse | Two settled keys (L2) | Preparing a creation ends the seed's other ones |
| A corrupt coordinator does not ask the seed's holders in the older layout | Two settled keys (L2) | Each dealer asks them itself |
| The network delays a stale dealing's sub-shares past the 60 s bar of a refresh | That version got its certificate (V7) | A plan names the refreshes that it follows, and the timer is gone |
| The wall clock jumps while a dealing is unrevealed | It was still revealed (S9, V6) | The jump ends all participations, and their jobs' results are dropped |
| The node seeds one generator at its start | No test examined the node's source (S9) | A test counts a real node's `getrandom` calls: 2 for 500 dealings with the mutation |

## What held

- **V6.** Each honest holder fixes the other four dealings before it reveals its own, so the key that it prepares is uniform,
  however many of the others are corrupt. That is the order of the key generation functionality in DKLs23. Equivocation, a hash for
  another index, repeated plans, expiry, eviction and restarts have directed tests, with one corrupt holder as coordinator. A
  resharing cannot create a key, since its constant terms are checked against a certified record.
- **The forgery on 5 real processes**, one of them patched. When it withheld its hash, it received no sub-share. When it sent a hash
  and then a forged dealing, all 98 attempts were refused. With the hash check removed from the others, its first signature verified.
- **A retirement during 10 stalled creations, on 8 real processes.** Release 0.1.0 lost all 9 settled keys in 1 of 4 runs. The
  present code refused the retirement during the stall and lost no key in 4 of 4.
- **V7's drop loses no key.** A version that is only prepared at one holder has not settled, so it has erased nothing.
- **S3 during a renewal**, by reading. A failed check destroys the setup that it used, under that setup's lock, whether or not it
  is being replaced. The quarantine then ends the exchange and the open sessions.

## The random checks under mutations

| Weakened | Seeds that fail |
|---|---|
| V7: rivals are neither dropped nor refused, and no refresh gives way | 29 of 20,000 |
| V7: only the drop is removed | 0 of 20,000 |
| L2: a holder ignores its key with the seed | 4 of 5,000 |
| L2: a final conflict for prepared shares | 3 of about 9,700 |
| L2: the older layouts' votes are not awaited | 0 of 35,000 |

Byzantine nodes of the random runs do not plan, so only directed tests cover the second and the last.

## Left as it is

- Three corrupt or restored holders can revive a stale version; see [stale-versions.md](stale-versions.md).
- The conflict of an `abandoned` creation stays final. No answer can exclude a later restore, and a retryable one would make
  the SDKs wait instead of selecting a new request ID. A contradiction leaves an unused key, and loses none.
- ECDSA setups outlive a clock jump. A restored snapshot can thus bring back one that a failed check had destroyed.

## Second model review: two corrupt holders

Directed tests with two corrupt holders, one of them the coordinator, found no fault in V6, or in L2 within one layout.

**L2 failed across layouts.** All 5 holders prepare creation A, and the corrupt ones withhold its certificate. One honest holder drops A.
After a layout change, it and the two corrupt ones are the 3 votes for the retry B, which is confirmed. A still has 3 shares, so
it moves and settles too. By argument, one corrupt holder suffices if two honest ones drop A.

| Option | Result |
|---|---|
| Require all 5 votes | Chosen in the end. The drain of a dead node blocks every seed that it held, until the retirement |
| A holder durably remembers each creation that it dropped, and abstains | Needs a new kind of stored record and a bound for it. Not built |
| B's holders refuse A's move | A remains committed in the old layout, which can then never be retired (L4) |
| Honest holders answer a retry with the later creation | Built first (bae7a1f), and removed. Both keys still settled, and a corrupt coordinator could return A |
| The recipients of a move check the seed as for a creation | Not built. Without the commitment round, both keys can be committed, and then neither may settle |

We first rejected 5 votes for their cost, and overlooked that the same seeds are blocked before the drain too: the dead node is then
one of their holders, and the SDKs avoid them. They now keep avoiding them until the retirement.

Why 5 suffice: an honest voter lacks A and knows the newer layout, so it never prepares A again, and can get it only by repair. A repair
or a move needs 3 holders that have A committed, so an honest one. The first honest holder to commit A had it prepared without
interruption, and never drops a committed share, so it cannot have voted.

A second model review, by reading alone, found that this argument ends at the retirement. [stranded-creations.md](stranded-creations.md) has the fixes:

- A retirement needs the counts of only 3 holders. The corrupt ones and the honest one that dropped A supply them, B needs no votes,
  and a later move of A checks no seed.
- Suspected: the voters are fixed when a dealing starts, so dealers that lack an intermediate layout do not ask its holders.

By reading, `CheckSeed` causes one answer and at most one settlement within the dealing window, and the frame limit of 16 KiB bounds
a plan's named refreshes. A corrupt holder in an older layout can refuse every check, and so block the creation of its seeds
until it is fenced or that layout is retired.
