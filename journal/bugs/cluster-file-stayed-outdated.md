# A client's cluster file silently kept trusting retired operators

**Found by** a model tester: as a client's first call, `updateClusterFile` did nothing (`clients/4`); one failed write was never repeated (`clients/5`); and TypeScript logged no warning (`clients/8`).

**Cause.** The update used only open connections. A failed write counted as done. The native module had no log subscriber.

**Fix.** `update_cluster_file` connects if no connected node answers, and warns if none does. The CLI and Python's `close` use `flush_cluster_file`, which opens no connection, since an offline command must not.
A failed write is repeated with each periodic synchronization, and warns once for each state. TypeScript passes the warnings to `process.emitWarning`.

**Rejected.** A rejected promise would end the scripts that follow the released manual with a read-only file.

**Test.** `first_call_of_a_client_updates_its_file`, `client_repeats_a_failed_write_of_its_file`, and "warns if its first call cannot update the cluster file" in `client.test.js`.
