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

**Test.** `process::known_issues::resident_memory_falls_after_an_overload`.
