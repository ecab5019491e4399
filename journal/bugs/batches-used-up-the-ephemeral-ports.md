# Batches of co-signed transfers used up the ephemeral ports

**Found by** a model tester, as a regression of the [larger connection pool](small-connection-pool-limited-cosigning.md).

**Symptom.** A program with a limit of 1,024 descriptors signed batches of 750 transfers. After 20 s, its rate fell from 1,600 to 450 per second, with 26,557 sockets in `TIME_WAIT`.
One burst of 2,000 also made the program's own `open` fail with `EMFILE` again.

**Cause.** The pool opened 768 connections and kept 256, so each batch dialed about 500. On loopback the kernel reuses their ports, which hid it from the tests.
A request also finishes its dial after it has taken another's connection, so a burst briefly had about 200 more sockets than permits.

**Fix.** One bound for open requests and idle connections: two fifths of the descriptors.

**Cost.** With a limit of 1,024, a pool has 408 open requests instead of 768. [Several pools](cosigned-burst-used-all-descriptors.md) can still need all descriptors.

**Tests.** `second_batch_reuses_all_connections_of_the_first` failed with the smaller idle bound. It replaces a test that asserted the two bounds.
`test_burst_leaves_file_descriptors_to_its_program` counts the descriptors after a burst. No test measures their peak.
