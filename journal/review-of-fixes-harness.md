# Model review: the harness's checks, and the fixes from the simulator

## Planted defects

Each ran alone in the scenario of `survives_power_loss_without_a_leak_or_an_alarm`.

| Defect | Result | Change |
|---|---|---|
| A write is acknowledged just before its sync, or synced on another thread | Passed: the sync finished before the power loss | The test delays each `fdatasync` by 100 ms. Then 6 of 6 runs failed, 2 of them on 2 cores. |
| A contribution is logged with `{:x?}` | Passed | The scan decodes lists of hex bytes. |
| A sub-share is logged at `debug` | Passed | The tap build logs at `debug`. |
| No sync of any directory, of the directory after a rename, or of a temporary file | Failed | |
| A sub-share is logged in decimal; a contribution is copied to other links | Failed as a leak | |
| A sub-share is copied to other links | Failed, because no creation finished | |
| An alarm in a process that is later killed | Failed | |

The scan still misses encodings that it does not list, such as one decimal integer. A harness that stalls for 100 ms before
the power loss misses a late sync; that never fails a correct node.

`tests/promises/record_remote.py` took outages from the nodes' status. `check.py --faults` now reads the declared ones.
`remote merge` accepts an outage that overlaps a declared one, however long it lasts; it still judges each request.

## The reconciler with lying peers

The tests are in `lying_peers.rs`.

| Attempt | Result | Change |
|---|---|---|
| 2 helpers withhold contributions, with a window of 4 | The blocked keys' retries filled the window, and keys with 3 honest helpers stayed unrepaired for the test's 60 s. Waiting up to 3 s for busy helpers makes each retry longer. | Retries of blocked keys go last, oldest first. |
| A peer keeps suggesting stored keys | Its tasks starved a repair. The task table stays bounded by the stored keys. | Those go last too. |
| A creation is abandoned, settles within the 20 s until the next round, and the layout changes | Its holder counted no key to move. With 2 liars, that suffices for a retirement. | Only a verdict in the present cluster state exempts a key. |
| A node is replaced after a layout with keys was lifted | Its peers stayed unheard, so its recovery never completed. | Listings in a lifted layout are ignored, until an adoption. |

The new order departs from R9 for retries only: a blocked key with few live holders waits behind the queued repairs.
Ranking by the number of rounds would let suggestions, which are always in their
first round, starve every retry.

By reading only: a liar that lists an unknown layout, or sends a certificate that names one, gains no more than by silence.
