# Memory stays resident after an overload

A long run showed it. In the expected-failure test, a stalled batch leaves 5 nodes 19 to 24 MiB larger.

**Likely cause.** glibc returns only the top of a heap to the system. It reuses the rest.

**Tried.** In a small C program, `malloc_trim` took 98 MiB of freed memory to 2 MiB. After `mlockall`, which keeps a node's shares out of swap, it released
nothing, because `MADV_DONTNEED` refuses locked pages. Unlocking for the call would expose shares.

A second attempt unlocked, trimmed and locked again in a thread, on hosts without swap. The test's bound is 4 MiB.

| Variant | Growth in MiB |
|---|---|
| Trimming when idle | 5.5 to 7.6 |
| With a fixed `mmap` threshold of 128 KiB | 5.0 and 7.0 |
| With one of 16 KiB | 3.2 and 3.7 |
| With one arena | 2.5 and 3.2 |

The last two pass, but the first of them maps every VOLE, and in the second a preempted background thread can hold the event loop's heap lock. Neither cost was measured.
None was adopted, since the retained memory is bounded and reused. Another allocator was not tried. **The bug is open.**

A third attempt trimmed only when `mallinfo2` showed unused resident pages, and left 4.0 and 4.2 MiB, or 5.7 to 11 MiB with lower thresholds on a busy machine. It was not adopted either: it misses the bound,
and `munlockall` and `mlockall` walk every page, whose pause on a node with a million shares is unknown. A probable part of the rest is the top of the other threads' heaps. glibc shrinks
those itself with `MADV_DONTNEED`, which fails while the pages are locked, and `malloc_trim` no longer sees them.

**Size.** Five nodes on 2 cores got two overloads of 15,000 batch items/s for 4 s. Each node's anonymous memory went from 11 or 12 MiB to between 34 and 37, and then to 42 or 43. None of it returned.
The ideal is the first figure, plus the VOLE pools that the load has enlarged. The limits on open requests and unsent responses, 48 MiB each, bound that part whatever the number of shares.

Each node also had 38 to 40 MiB of file pages, which the nodes of a machine share. They include the code that is [collapsed into huge pages](../signing-cpu.md). That probably explains why `brief`'s resident size rose from 59 to 80 MB;
the file pages of the earlier build were not measured.

A fourth attempt never locked the memory, so that glibc can shrink every heap, and preloaded a thread that trims once a second. The five nodes grew by 4.1 MiB in one run and by under 4 MiB in another,
against 14.2 MiB when locked and 18.4 MiB when unlocked without trimming. So even without the lock, trimming meets the bound only sometimes, and it would give up the protection from swap. It was not adopted.

**Not tried.** Linux 5.18 has `MADV_DONTNEED_LOCKED`, which needs no unlocking, but glibc does not use it. A node could allocate its free blocks, discard their pages with it, and free them again. That reaches only the calling thread's heap,
so by the second attempt's figures it would miss the test's bound too.

**Test.** `process::known_issues::resident_memory_falls_after_an_overload`.
