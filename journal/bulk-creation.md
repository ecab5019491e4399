# Bulk creation must create the requested number of keys

## Problem

On 1,000 local nodes, `keymend key create --count 5000` printed 5,000 key IDs, and `key list` then showed 7,530 keys.

The SDK gives up a request ID when one of its holders is silent for 400 ms, and draws another (L2). That suits one
interactive creation. A bulk run overloads the holders itself, so they look silent, the abandoned creations settle anyway,
and the replacements add more load. No key is at risk, but the surplus is stored, repaired and moved forever.

## Options

| Option | Result |
|---|---|
| New request IDs at once (the commit "Add the local multi-process cluster and the load generator") | 2,514 and 2,539 keys for 2,100 requested, with three pauses of one of 7 nodes |
| Retry the same IDs for 20 s first | 2,100 in two runs, then 2,106 in a run on a busier machine |
| That, and no `creation_conflict` while a holder is still preparing | 2,100 in 9 of 9 runs; 5,000 of 5,000 on 1,000 nodes in one run |

The first test paused a node for 3 s and passed without any fix, probably because a dealing times out after 3 s, so that
nothing was left to settle. Pauses of 1 to 1.8 s made it fail.

The remaining 6 keys pointed to the nodes. A retry made a holder drive its prepared version, another holder answered that
it did not hold that version, and the driver reported the final `creation_conflict`. But that other holder could still be
waiting for a sub-share, for its job or for its fsync. A simulator test with one delayed sub-share reproduces this.

A holder now answers `unavailable` while it may still prepare the same creation. Counting every open dealing of the seed
looked simpler, but each retry opens another, so a creation that is really dead would never get its conflict. Only a
dealing with a sub-share from the objecting holder counts, and that holder deals no more once it has prepared.

A holder that is silent for more than 20 s can still leave an unused key.

## Resuming

Stored request IDs would make a run idempotent, but an ID fixes the holders, so a resumed run would stall on every node
that has failed since. `--count-existing` counts the namespace's keys instead. It needs no file, and costs one listing:
5.3 s for 600,000 keys.

## CPU and latency

Creating the custody mix on 48 nodes with zones 24 ms apart spends about a third on cryptography, 21% in the kernel and 12% in the C library. No function of the
protocol exceeded 1%, except the count of triple seeds in every turn (3.6%), which is gone.

Per key, the holders verify 50 endorsements and 25 proofs of possession. Each now skips its own 2 endorsements, which removes 10 of the 50; this was not measured by
itself. A batched check would accept signatures that the single check refuses ([portable-arithmetic.md](portable-arithmetic.md)).

One creation beside 100 dealings per second, in `power-loss` before its faults, had a median of 21 ms in one run on a busy machine, before these changes. Release 0.1.0 took about 155 ms.
