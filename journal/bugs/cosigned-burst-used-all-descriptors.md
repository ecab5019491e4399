# A co-signed burst used up the file descriptors of its program

**Found by** a model tester, who saw about 1,000 idle connections after a burst.

**Symptom.** After 3,000 concurrent transactions, a Python program had 1,051 open descriptors instead of 26. With the usual soft limit of 1,024, all of them were signed,
but the program could then open no file, and `AsyncClient.close` failed with "Too many open files". The pool keeps an idle connection for 90 s.

**Cause.** The [bound of 1,024 requests](stall-locked-clients-out-of-the-cosigner.md) protected the co-signer, and ignored the client's own limit. `keymend` raises its soft limit, but the SDKs do not.

**Fix.** A pool has at most two fifths of the process's descriptors. [One quarter](small-connection-pool-limited-cosigning.md) was too little, and [three quarters](batches-used-up-the-ephemeral-ports.md) too much. It reads the limit at its first request, because a command parses its URLs before it raises the limit.

**Rejected.** A shorter idle timeout, or fewer idle connections, would still exhaust the descriptors during the burst. A lower fixed bound would limit every client of a distant co-signer.

**Cost.** None from a limit of 2,560. With 1,024, a client has 408 open requests for each co-signer, which carry 4,000 requests/s up to a latency of 102 ms.

**Limit.** The bound is for each pool, and a burst briefly exceeds it. With a limit of 1,024, one pool peaked at 516 descriptors, and two co-signers caused `EMFILE` in 1 of 5 bursts. Three pools need all descriptors.
A bound for the whole process would let one stalled co-signer block the requests to the others.

A model tester then saw EMFILE with only two co-signers, in the first burst of 4 of 6 runs.

**Test.** `test_burst_leaves_file_descriptors_to_its_program`. `test_bursts_of_three_clients_leave_file_descriptors` expects the failure of the limit.
