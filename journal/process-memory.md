# Secrets in the memory of the process

## Problem

A model review found 5 of 34 sent sub-shares in their senders' memory 15 s after a refresh. Frames pass through our queues and
through rustls, whose buffers no type of ours can zeroize. Nothing kept the process out of swap either.

## Zeroing

| Option | Result |
|---|---|
| `Zeroizing` around each frame buffer | Misses reallocations and rustls |
| **An allocator that zeroes on free** (`zeroizing-alloc`) | Chosen. It uses `memset`, and a reallocation becomes a copy and a free |

The allocator does not reach two places. rustls decrypts in place, in a buffer that it keeps; a reader that it lends the unused part
to clears that, typically 4 KiB per read. Worker threads clear 128 KiB of stack after each batch. The event loop's stack and the
registers are not cleared.

Five nodes with the plaintext tap created 3 keys and refreshed them 3 times. After 15 s, a search of each node's writable memory for
the sub-shares that it had sent or received found 36 of 336 with everything but the allocator, and 0 of 336 with it (one run each).

The cost is estimated, not measured. An ECDSA signature exchanges 360 KB, and each byte passes through about 6 buffers on its two
ends. Clearing 2.2 MB that is still in the cache, at 30 GB/s, takes about 70 us over all three signers. Growing a large vector
now copies it where glibc could have remapped it. A protocol with less traffic removes most of both.

## Swap

`mlockall` with `MCL_FUTURE` under a finite limit can succeed at the start and abort the node at a later allocation. So the node
sets a finite soft limit to 0 first: the call then succeeds only without a limit or with `CAP_IPC_LOCK`. `MCL_ONFAULT` leaves untouched
stacks unallocated. Preflight only warns, since the node's unit can forbid swap that the preflight process has.
