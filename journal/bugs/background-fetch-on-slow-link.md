# The background fetch of the cluster state never ended on a slow link

**Found by.** A model tester, with the released programs.

**How it showed.** A client with a large backlog of changes never learned them.

**Cause.** The first page, of up to 1 MiB, had 1 s.

**Fix.** The fetch continues while bytes arrive, for at most 30 s per page. The cost is that a corrupt node can delay one background fetch for that long, and that a command's last update of its cluster file can take its timeout instead of 1 s.

**Test.** `background_fetch_finishes_on_a_slow_link`.
