# The scenario harness

## Problem

The harness must know every share and verify every signature, on the machine whose latency it measures. It must also
delay and cut traffic without root, and it must not trust the code that it checks.

## Decisions

- **Record during the load, check afterwards.** A kill costs one copy of the data directory. Decoding, interpolation and
  verification start after the last result. Messages are stored as seeds. In `brief.toml` the harness used 26 s of CPU,
  SDK included, beside the nodes' 237 s.
- **Own arithmetic.** `KeyEntry::decode` runs the node's commitment check, so a fault there would hide from both. The
  harness decodes without it, finds 3 shares that interpolate to the public key from the creation, and compares every
  observed share with that polynomial. This also covers versions that the destroyed disk never stored.
- **Refreshes are compared by public shares**, computed from the commitments in the response. A key that is refreshed
  twice leaves no trace of the middle version in any store.
- **A recovery ends with the report of its last share**, not with `is_complete`. A key with 3 lost disks stays blocked
  until its last holder is replaced, which would be charged to the first replacement. A later repair of a removed version
  overrides an earlier claim of completion.
- **A TCP proxy instead of netem**, which needs root and a kernel module. The harness used 91 to 105 s of CPU in the 45 s
  of `zone-loss.toml`, proxy included. With 40 ms between zones, the medians were 45 ms for FROST (one round trip) and 90 ms
  for ECDSA (two). The proxy's peak throughput was not measured separately.
- **The scan decodes the source instead of encoding the secrets.** Runs of hex, base64 and decimal text are decoded at each
  alignment and searched as raw bytes, so the table holds only two byte orders per multiple. Decoys for peer messages,
  responses and memory pass through the running nodes. `leak-scan.toml`: 927 MB, 8,005 secrets, 66 of 66 decoys found.

## What the runs showed

All figures are from a shared 32-core machine.

- **Other programs decided most latency results.** With 20 to 30 cores taken at equal priority, 9 of the first 12 random
  scenarios failed on latency or overload. With those programs at idle priority, and a later build, seeds 1 to 24 all
  passed. No run had a safety violation. A one-second spike at the end of a recovery in `second-loss.toml` looked like a
  fault of the cluster and did not recur; its cause is unknown. The report and the timeline now show the CPU of other
  programs.
- **Bursts lost requests.** The SDK gave up on `overloaded` after 150 ms, although the keys had a quorum. Now up to 8,192
  requests wait for half the timeout. A burst of 3,000 signatures in 0.25 s on 4 cores, alternating:

  | SDK | Failed of 3,162 | Maximum latency |
  |---|---|---|
  | gives up after 150 ms | 1,026; 1,467; 1,361 | 0.8 to 1.9 s |
  | bounded waiting | 0; 0; 0 | 3.1 to 3.4 s |

  The cost is a longer tail under lasting overload: at 9,000 requests/s for 3.5 s on 8 cores, failures went from 3,645 to
  2,458 and p99 from 1.6 s to 5.3 s (one run each).
- **Concurrent refreshes of one key are slow.** With a Zipf stream of refreshes on 300 keys, some took 3 to 10 s or timed
  out. The errors show two causes: a losing dealing waits for its 3 s timeout, and a repeated refresh gets a newer version
  with another origin, which the SDK rejects. The checks allow this, because another refresh of the key is in flight.
- **`zone-loss.toml` still misses 300 ms while 6 nodes rebuild at once.** Three runs had 1,297, 5 and 434 late signatures
  of 90,172 (maximum 1,009, 333 and 827 ms), nearly all during that second. A fourth run was starved by other programs
  throughout. Other programs were busy in every run, so the cause is not isolated.

## Limited links and the proxy's cost

`node_mbit_s` is two lossless FIFO queues per node in the proxy. A packet enters the receiver's queue only when it arrives;
reserving both queues at the sender would let one backlogged sender block an idle receiver.

The proxy takes 0.3 to 0.6 cores at 1,000 signatures/s. I guessed that work stealing and a second read per chunk were the cost. Side by
side on a loaded machine, its threads took 3.4, 3.8 and 3.6 CPU seconds before, and 3.7, 5.6 and 3.0 with one runtime per thread,
one read per chunk and the queues' extra stage. That is no gain, so it has one runtime again.

`peer_bytes` comes from `sock_diag`. The loopback interface's counters include other runs, the proxy is absent from most
scenarios, and the nodes' own counter omits TLS.
