# Memory stays resident after an overload

A long run showed it. In the expected-failure test, a stalled batch leaves 5 nodes 19 to 24 MiB larger.

**Likely cause.** glibc returns only the top of a heap to the system. It reuses the rest.

**Tried.** In a small C program, `malloc_trim` took 98 MiB of freed memory to 2 MiB. After `mlockall`, which keeps a node's shares out of swap, it released
nothing, because `MADV_DONTNEED` refuses locked pages. Unlocking for the call would expose shares. Another allocator was not tried. **The bug is open.**

**Test.** `process::known_issues::resident_memory_falls_after_an_overload`.
