# What the catalog, the log and the other new mechanisms cost

35302c95 and 78a8eaab ran alternately, 3 times each, on an otherwise idle 32-core EPYC without AVX-512 IFMA. All 48 nodes share one disk.
Each used its own harness: `scenarios/run-all --output-dir DIRECTORY scenarios/NAME.toml`.

| Scenario | Commit | p50 / p99 / maximum, ms | Late | Rebuild, s | CPU per signature, µs |
|---|---|---|---|---|---|
| `brief` | 35302c95 | 8.9 / 22 / 37 | 0 | 0.310 | 3,829 |
| | | 8.1 / 65 / 196 | 0 | 0.281 | 3,728 |
| | | 7.5 / 21 / 64 | 0 | 0.298 | 3,694 |
| | 78a8eaab | 9.1 / 199 / 470 | **143** | 0.327 | 4,252 |
| | | 8.3 / 121 / 293 | 0 | 0.313 | 4,057 |
| | | 5.5 / 48 / 87 | 0 | 0.268 | 3,720 |
| `large-rebuild` | 35302c95 | 10.2 / 26 / 64 | 0 | 1.422 | 2,811 |
| | | 8.3 / 25 / 57 | 0 | 1.336 | 2,750 |
| | | 8.3 / 30 / 75 | 0 | 1.316 | 2,861 |
| | 78a8eaab | 10.1 / 38 / 84 | 0 | 1.383 | 3,046 |
| | | 8.5 / 29 / 84 | 0 | 1.286 | 2,875 |
| | | 10.3 / 34 / 83 | 0 | 1.363 | 2,961 |
| `brief-creations` | 78a8eaab | 53.6 / 111 / 173 | 0 | 0.539 | 5,060 |
| | | 64.3 / 153 / 245 | 0 | 0.688 | 5,128 |
| | | 46.5 / 119 / 260 | 0 | 0.727 | 4,948 |

**`brief` is worse, and the cause is not isolated.** The failed run had 5.4 s of steal time, and its first late request at 0.0 s, just after the creation of the keys.
With 100 creations/s, the nodes of 35302c95 had a median of 7 to 8 ms and a rebuild of 0.3 s, in [another series](degraded-nodes.md) on the same kind of machine.

The suspect is the catalog's file. Key IDs are random, so each new row changes another page of the B-tree, and all 48 nodes sync those pages every second on the disk whose
audit syncs the signatures wait for. Two runs would test that: with the catalog on tmpfs, and with an append log in front of the tree. The mechanisms were not timed one by one,
and `brief-operator-changes` was not run.

[The catalog's files](catalog-files.md) have the diagnosis and their replacement. Afterwards, and with the other changes up to b71591ed, `brief` had a p99 of 6 to 7 ms, and `brief-creations` a median of 3.0 to 3.3 ms.

## At 64dff140

Three runs of each scenario on a 32-core EPYC without IFMA. 35302c95 did not run beside them; its figures are those above. All 9 passed, so no request was late.

| Scenario | p50 / p99 / maximum, ms | Rebuild, s | Steal, s |
|---|---|---|---|
| `large-rebuild` | 2 / 6 / 36; 2 / 6 / 50; 2 / 7 / 70 | 0.90; 0.97; 1.05 | 0.0; 0.1; 0.2 |
| `brief-creations` | 3 / 9 / 37; 4 / 15 / 33; 3 / 9 / 24 | 0.25; 0.31; 0.28 | 1.0; 30.5; 1.6 |
| `brief-operator-changes` | 3 / 7 / 21; 3 / 14 / 36; 3 / 7 / 25 | 0.22; 0.28; 0.24 | 0.3; 4.4; 0.3 |
