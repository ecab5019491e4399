# Fresh entropy for every secret

## Problem

Release 0.1.0 seeded one generator per process and forked it for each job, replacing the parent's key each time. On paper
that erased the past. In a model review, memory images of 4 of 4 nodes still held 3 or 4 copies of the first seed, because
it was passed by value through the constructor. From it followed each node's constant term of its first key, whatever
number of refreshes came later.

## Options

| Option | Result |
|---|---|
| Pass the seed by reference and zeroize it | Not built. It removes these copies only: any later move of the generator makes new ones, and no test can show that none is left |
| Mix 32 bytes from the operating system into each fork | Not built. It works, but the parent's state then adds nothing, and the seed of each job still crosses the event loop's stack |
| Keep no generator for secrets. Each job reads 32 bytes from the operating system, on its own thread | Chosen. It removed code. It costs one `getrandom` call per job, of which an ECDSA signature has 6 |

The simulator replaces the source with a seeded one, so runs stay repeatable.

## Restored memory

If a restored machine repeats its entropy, a job of another kind could get the same bytes: ECDSA's round 2 transmits what
round 1 keeps secret. So the seed is a keyed hash of the job's purpose, and for round 1 also of the share and the request.
The node erases nonces, open sessions and unrevealed dealings when its two clocks diverge by more than 1 s between two inputs. A stall between
the readings of the two clocks has the same effect, which costs one retry per open request. A snapshot whose wall clock is
not corrected before the first request is not detected, so snapshots stay outside the threat model.

## Replacing ECDSA setups

| Option | Result |
|---|---|
| Destroy the setup at its age limit, and build a new one | Not built. With only 3 live holders a request would lose its attempt, wait 1.5 round trips for the exchange and start again: 330 ms by calculation at 60 ms between zones |
| Name the setup in round 1, and keep both until the old one is unused | Not built. Each signer picks its setup before it sees the other's message, so this needs a change of the signing rounds |
| Keep the old setup in use during the exchange, and switch when it ends | Chosen. The two ends switch one network delay apart. An attempt that starts in that interval fails with a setup mismatch and is retried. With 40 ms between the last 3 holders, every request of the test stays within 300 ms |

The initiator starts after 50 to 75% of the lifetime. Both ends destroy a setup at its full lifetime, so a peer that ignores the
exchange cannot keep one.
