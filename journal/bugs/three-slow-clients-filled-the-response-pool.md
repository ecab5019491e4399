# Three slow clients filled the response pool

A model review found it by reading.

**Cause.** Each client gets three quarters of what the others leave. Three that read slowly left under 1 MiB, so a fourth client's batch was refused.

**Fix.** A client without an unsent response evicts one that is at least 2 s old, from the client that has the most.

**Cost.** That slow client's connection closes.

**Test.** `three_slow_clients_do_not_exclude_a_fourth`.
