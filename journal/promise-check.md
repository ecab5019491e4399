# The independent check of the promises

The simulator and the harness were written with the product, and share its types, its SDK and its assumptions. The SDK
retries and hedges, so it also hides a node's wrong refusals. A model that had not written the product therefore wrote
[`tests/promises`](../tests/promises/README.md) from the docs. It read the source only for the stored value's layout,
the status fields and the causes of violations, and wrote the two P4 fixes below. This is a model's check, not an audit.

Its clients use plain HTTP, enter through any node, faulty ones included, and never retry a signature. That choice found
all three product bugs: the SDK sends each request straight to a holder of the newest layout, and retries.

## The check at the end of 0.2.0-alpha.4

A model tester who had written none of the product aimed at the mechanisms that no independent check had covered. This is a model's check, not an audit.
**No run had an invalid signature, a wrong share, a leak, a lost key or a missing audit row.**

### Promises and their checks

[`extended.py`](../tests/promises/README.md#slow-and-partial-failures-the-sdk-and-maintenance) records plain HTTP clients and the SDK side by side. The brief's promises are P1 to P6 of
[guarantees.md](../docs/internals/guarantees.md), and its 300 ms.

| Mechanism | Promise | What the record must show |
|---|---|---|
| SDK routing, planner, forwarder | P1, P4, S1, S7; each call ends within its timeout | Under 10 kinds of slow or partial failure, each request with 3 healthy holders succeeds, through the SDK and through any healthy node without a retry. Signatures verify, also of Ed25519 children, and no nonce repeats |
| Names, listings, catalog | I4, L2, S7 | Two racing clients get one key per name; each listing has every confirmed key once |
| Rebuild by ranges, deferred share checks | P2, P5, R7, R11 | 22,000 shares return byte for byte from restarting or slow helpers, also beside refreshes. A helper with wrong shares beyond its first 16,384 exits, and never reports a complete recovery. A killed replacement has as many shares as it reported |
| Audit ring, `audit query` | T4 | After kills of all nodes, also with stalled disks, the query finds every signature without the logs of 2 nodes, and no row that nobody requested |
| Moves and their throttle | L4, V1, V5, P7 | Moves at the default rate end beside degraded zones; every key signs, and no old share remains |
| Scheduled refresh | The exit codes and the age in the runbook | A pass beside a dead holder exits with 4. After exit code 0, no earlier key is due |
| Reseal | D4 | After 25 kills of the command at increasing delays, the shares are unchanged, and the old key opens none |
| Import, backup, restore | P9, I3, X3 | With each command and a node killed, 300 imported and 300 created keys return after the loss of 3 and of 5 disks, with their IDs and disablings |

### On the frozen code

These ran once each on 5aab5b47, side by side on 16 cores, with a build of the dev profile.

| Run | Result |
|---|---|
| `extended.py --seed 7`: 28 faults, in 5.5 minutes on 8 cores | No violation |
| `record.py --seed 6107`: 27 faults, on 4 cores | No violation in 33 checks |
| `scenarios/leak-scan.toml` | 511 MB searched for 60,659 secrets. No leak; all 118 planted ones were found |
| 97 [reproductions](#the-reproductions-of-earlier-bugs) | 96 pass. `signing/9` printed `BUG`, see below |
| [Upgrades](#upgrades-and-installation) from executables of 4050c35 and 35302c95 | Passed |

| Observations | `extended.py` | `record.py` |
|---|---|---|
| Verified signatures | 48,310 | 53,172 |
| Requests with a quorum that had to succeed | 44,931 | 48,014 |
| Stored shares on their committed polynomial | 187,887 | 16,897 |
| Reported shares found on disk | 22,073 | 75,279 |
| Confirmed keys that sign in the end | 964 | 1,758 |
| Signatures that `audit query` found, in each of 3 queries without 2 nodes' logs | 41,414 | |

In `degradations` and `maintenance`, one of 15,382 single requests with a quorum was late: an HTTP request took just over 300 ms.

### The one product bug

**`get_or_create_key` took 12.2 s with a timeout of 10 s**, in `maintenance` with seed 4 at 1c00f8ba. Its read of the name waited beside two stalled disks, and the creation then got a new timeout.
The Rust docstring said so, but the SDK's page promises one timeout per call. The simulator showed 15.1 s. Fixed in 348a3481; the test is `creation_by_name_ends_within_its_timeout_after_a_slow_read`.

### Before the freeze

| Run | Commit of the nodes | Result |
|---|---|---|
| `extended.py`: seed 1, and `maintenance` with seeds 2 and 3 | d988007a | No violation; 87,314 signatures. Seed 1 stalled only syncs, see below |
| The other parts with seed 2 | 4e8bd5df | No violation; 48,214 signatures |
| `extended.py`, three parts each with seeds 4 and 5 | 1c00f8ba; 79dbac28 | The bug above, and no other violation; 94,213 signatures |
| `record.py`, seeds 6101 and 6102, while a second thread degraded a random node for up to 3 s, every 5 s | 4e8bd5df | 54 faults and 56,054 signatures at load averages above 100. `check_shutdowns` reported 2 `unavailable`. They were right: two holders were killed, and the added thread had cut a third |
| `node reseal` with a kill or `EIO` at each write, sync, rename, removal and `mkdir`, through `strace` | d988007a | In all 88 cases exactly one key started the node, with every share and the cluster state. Twice the command exited with 0 despite `EIO` in block 0 of the share file |
| `refresh schedule` with disabled, frozen, destroyed and lost keys, missing permissions, and a holder down for 32 s | d988007a | Right exit codes. The age metric was within 0.1 s of the oldest version in 14 samples |
| `audit query` with 160 filters, against 330 recorded requests | d988007a | Equal. An edited log gives exit code 4. Without the rings it lacks 2 rows, and with every log also cut in half 167, both with exit code 0: the documented limits of a copy without `.ring` and of a truncated tail |
| `backup restore --part`, 3 parts proposed at once and run out of order | d988007a | All 52 lost keys signed again |

Python cannot judge latency, so these figures are only upper bounds. On idle cores, none of the 14,451 single requests with a quorum in `degradations` took over 300 ms with seed 1.
With seed 2, two HTTP requests did, by up to 140 ms, while 3 of 9 nodes flapped and a fourth was rebuilt. Their cause was not traced.

**The tester's mistake.** The first stalled disk delayed only `fsync` and `fdatasync`. The ring writes with `O_DSYNC`, so no node ever signed ahead of its log, and the check of a kill
during a stall was empty. The missing warning in the nodes' logs showed that. Writes now stall too, except those through `io_uring`, which half of the nodes use.

### The reproductions of earlier bugs

The 98 scripts that showed the bugs of b1e4f9b ran against d988007a. 89 passed unchanged, 4 of them once their tools or an old executable were present.

| Scripts | First result | Explanation |
|---|---|---|
| `backup/2`, `backup/6`, `backup/9`, `backup/10`, `formats/11` | The set-up failed | They lose 3 or more of 5 or 6 disks, so the survivors take the replacements only from their cluster files (T12). In a copy, which a second model read, they pass with the runbook's copy of that file and `cluster sync` |
| `recovery/5` | The set-up failed | With 2 of 6 nodes down, `layout add-nodes` needs `--accept-key-loss` (T10). It passes with that |
| `backup/13` | The set-up failed | `key enable --offline` is now refused. It passes with the report's other trigger, an offline `layout set-rate` |
| `clients/10` | **`BUG`**: reads took 9.9 s; none failed | CPU starvation: 2 cores at a load average of 100. On idle cores it passes with 0.62 s, against 0.38 s in its control |
| `signing/9` | It passed, but on 5aab5b47 printed **`BUG`**: 67 of a second client's 160 requests were `overloaded` | That run shared 4 cores with 7 other scripts, and the script sends 8,000 requests/s. On 4 idle cores none failed, in 2 runs each of four builds, 5aab5b47 included. So it is probably the [known issue](../docs/known-issues.md) of far too little CPU |
| `governance/16` | The set-up failed | It tests `examples/ethereum_cosigner.py`, which is removed. Not run |

Of the 6 scripts for 35302c95, run against 4e8bd5df, 4 pass, as they do on 5aab5b47. The first prints `BUG`: a drained node with a stalled disk blocks `layout retire`, a [known issue](../docs/known-issues.md) with its test.
The sixth, with 150 concurrent batches, printed `BUG` at a load average of 140 and passed twice on idle cores. There it signed only 22 and 26% of the rows; nearly all others were `overloaded`.

### The leak scan

| New since 35302c95 | How the scan covers it |
|---|---|
| Audit ring, catalog, certified log, published proposals | A planted share passes through the nodes into each, as a message, a namespace or a client's name, and must be found there |
| Erasure certificates | A key is destroyed before the frames, stores and memory are searched |
| Packed entries | They are in the memory images, where a share is allowed only on its holder |
| Resealed files | A resealed copy is searched as stored and unsealed |
| Derived keys | 20 children per scheme sign. Their private keys and shares are secrets; each private key must match the public key that signed |
| VOLE seeds | The tap has each setup's zero-sharing seed and the first 32 bytes of its OT seeds. That finds a copy of the array, but not a single seed of 16 bytes |

The scenario also gained an import, a backup, single repairs and moves. To see it fail, a script copied real secrets from the tap into a node's directory during a run:
a share, 2 setup seeds and the child keys of 274 Ed25519 keys. The scan reported 23 leaks: the share, both seeds, and 20 children, which is as many as it derives.

### Upgrades and installation

The fixtures cover all five releases: every share loads without a repair, and every key signs. The tester ran them shortly before 4e8bd5df, and CI repeats them. That of 0.1.0 was written by b613d246, so 4050c35 and 35302c95 were also built.
Each created and refreshed 150 keys on 7 nodes, which were killed and started on the new release. The 750 shares were unchanged, and every key signed, also after a replacement and a refresh.
`tests/upgrade/from-alpha-3` passed. `.ci/install` already installs from a git URL, so the tester did not repeat that.

### Not covered

- The brief's 48 nodes at 4,000 signatures/s, the 300 ms, separate machines, and a real power loss. These clusters had 5 to 13 nodes, one cell, and at most about 500 signatures/s.
- Delay without a queue: the kernel had no `netem`. A sender learns at once of a packet that `tc` drops, which differs from a loss on the path.
- How far the move throttle slows down, and whether it protects latency. Only the end of the moves was checked.
- Corrupt nodes other than one with wrong shares, wrong clocks, the TypeScript SDK, the gateway, the co-signer, and a restore into a new cluster beyond the scripts above.
- `extended.py` and `keys.scan_maintenance` do not run in CI.

## The runs for 0.2.0-alpha.2

A model that had written none of the code repeated the check with release binaries of `d7b7e98`, and of `a254258`, which fixes the first two
findings. This is a model review. The 32-core machine had load averages of 27 to 135. **No run had a wrong signature or share, a leak, or a
key lost within the fault limits.**

**The recorder** made 9 histories with about 200 faults and no violation: seeds 3303, 4398, 4403 to 4406 and 4410 at `d7b7e98`, and 3303 and 4406 at
`a254258`. Seed 3303 had the settings with which it failed for 0.2.0-alpha.1. Seeds 4398 and 4405 began on `ae862cc` and `04cd142`, and 4406 used
`api_thread`. The first history of 4406 has no final phase; see the findings.

| Promise | Check | Observations |
|---|---|---|
| P1, S1 | Signatures and their nonces; unchanged public keys | 240,940; 345,466 |
| P2 | Reported shares are on disk after a kill; stored shares are on the committed polynomial | 527,077; 135,285 |
| P3, V5 | Files and unsealed stores without a foreign secret; current shares only | 3,925; 49,238 |
| P4 | Requests with a quorum succeed without a retry | 203,890 |
| P5 | Salted hashes of shares are unchanged | 106,446 |
| P6, S7 | Outcomes of requests; blocked keys; unrecoverable keys | 401,004; 1,294; 1,660 |
| P7 | Confirmed keys survive | 9,169 |
| P8 | Certificates; audit events match requests | 51,022; 796,181 |
| P10, T8, T10 | Requests of unauthorized clients, and for disabled keys; approvals; proposals | 1,577, 488; 185; 24 |

**Two one-off scripts** on the recorder's client covered the new promises under load. Seeds 4411 to 4414 made each freeze and policy while 2 nodes
were paused or down, restored 2 others to before it, and then crashed nodes or destroyed disks. Seeds 4421 to 4423, on both commits, crashed a node
during each import, export and restore.

| Promise | Check | Observations |
|---|---|---|
| T9 | No signature under a freeze; without the co-signers; with an invalid co-signature; after an expiry or the overlap of a rotation | 8,962; 1,405; 12,696; 6,345 |
| T9, T6 | The same after a rotation omits the freeze or the policy; no audit log has a part for a refused request | 5,462; 9,489 |
| P4 | Unrestricted requests with a quorum succeed meanwhile | 20,468 |
| T4 | `audit query` without 2 nodes' logs has each signature since the last crash; each row was requested | 1,341; 21,026 |
| I3, I4 | Each imported public key is listed once; a name gives one key | 1,800; 1,396 |
| P3 | Files and unsealed stores without an imported key or one of its source shares | 1,818 |
| X1 | No export without a recovery set, in the waiting period, or under a freeze | 18 |
| X3 | Keys that lost 3 disks arrive disabled, and then sign under their IDs, at `a254258` | 320 |
| P9 | Keys sign in a new cluster, with their public keys and names, without any old node and 2 recovery keys | 3,267 |

The counts of refusals include requests to stopped nodes: 22% of those under a freeze, a policy or an expiry. The CLI of `ae862cc` created, listed,
refreshed and signed on the new nodes, and its node refused their data directory.

**A node's replacement by the runbook**, on 7 nodes at 300 signatures/s, gave the same result on both commits. The critical alert fired after 147 and
139 s. A verified report then took 5 commands and one handover, and a zone one proposal. Wrong node IDs, mistyped keys and swapped keys were refused.
A report that was signed again from [its specification](../docs/internals/recovery-report.md) verified, and was rejected with one wrong share on either curve.
None of 119,517 requests failed. The slowest took 266 and 670 ms; the second run's late requests all preceded the replacement.

| Finding | Frequency | Cause |
|---|---|---|
| **`report verify` rejected the reports of 0.2.0-alpha.1**, and that release the new ones | Always | Key attributes had renamed the descriptor's JSON field `scheme`; the binary encoding was unchanged. Fixed in `a254258`, and checked in both directions. |
| **A restore right after a loss omitted most lost keys**, 333 of 335, and twice reported success | 3 of 3 runs | Only the 2 surviving holders list a lost key, and they learn of the loss about 1 s after the replaced nodes. Fixed in `c41b687`; the same seeds then passed. |
| **27 to 394 of about 5,700 signatures with a quorum took over 300 ms.** None failed | Harness seeds 4441 to 4443, at load averages above 120. Seeds 4431 to 4435 had none late | Probably CPU starvation: other programs used about 700 s of CPU per run. At 570 s the same seeds had 1, 3 and 138 late, and at 180 s seed 4443 had none. But the 5 passing runs also had 590 to 780 s, at lower load averages. Seeds 4441 and 4442 were not run on an idle machine. |
| `layout retire` was refused for 90 s | Seed 4406 | The recorder's fault. A restored node had applied the retired operators' enrolment before it merged, and an omitted change blocks a retirement (T6). The recorder now lifts it; seed 4410 forced that order. |
| `backup export` exits with 4 for 1 to 4 of 550 keys | 4 of 6 runs | Those keys were refreshed between the listing and the export. The command asks to be repeated, and then succeeded. |

Not checked here: the brief's 48 nodes at 4,000 signatures/s, separate machines, several cells, corrupt nodes, the Python SDK, the gateway, and import
formats other than Shamir shares. The harness's scan of frames and memory did not run, because its build timed out.

## The runs for 0.2.0-alpha.1

Another model, which had written none of the code, repeated the check at `9a9a389`, with release binaries on one shared machine. This is a
model review. It added faults and checks for SIGTERM, overload, submission signatures, retained damage and the audit logs.

The table sums 4 recorded histories with 90 faults, and has **no violation**. Their seeds are from 3301 on; seed 3303 is a finding below.
Seed 3304 began on `04cd142` and restarted all nodes on the new binary. In seed 3302, a second operator enrolled and revoked clients and saved
recovery reports from an outdated cluster file during the faults. The audit logs show 26,494 shares repaired in ranges and 5,063 singly, and
87,589 parts of five-holder signatures.

| Promise | Check | Observations |
|---|---|---|
| P1, S1 | Signatures and their nonces; unchanged public keys | 124,758; 169,992 |
| P2 | Reported shares are on disk after a kill; stored shares are on the committed polynomial | 205,914; 45,659 |
| P3, V5 | Files and unsealed stores without a foreign secret; current shares only | 1,677; 22,595 |
| P4 | Requests with a quorum succeed without a retry | 100,829 |
| P5 | Salted hashes of shares are unchanged | 33,184 |
| P6, S7 | Outcomes of requests; blocked keys; unrecoverable keys | 191,207; 219; 484 |
| P7 | Confirmed keys survive | 4,318 |
| P8 | Certificates; audit events match requests | 22,578; 413,140 |
| P10, T8, T10 | Requests of unauthorized clients, and for disabled keys; approvals; proposals | 942, 235; 73; 12 |
| L2, V2 | Creations; refreshes; listings | 9,332; 21,801; 337 |
| S6 | An overloading client's items; `retryable` flags | 16,000; 15,561 |
| D1 | Misread records are retained, and `node erase-damage` keeps current shares | 25 |
| SIGTERM | `/readyz` fails while the node still signs | 2,149 |

**The harness** ran 12 new scenarios on 8 to 12 nodes, at 240 to 360 signatures/s with Zipf popularity, beside refreshes and creations:
helper crashes, second losses, power losses of all nodes and damaged disks during rebuilds, silent ECDSA holders, and a bulk client.
All passed, with no late request that had a quorum. A further run scanned 557 MB of frames, files and memory for 76,722 secrets, and found no leak.
With the 2 overload runs below, these 15 runs verified 183,983 signatures and 68,945 recovered shares.

**A short pass after the fix `18e11e3`** (R7) had no violation in 2 histories, seeds 3504 and 3505: 33,995 signatures, 56,394 reported shares found
on disk, and 1,242 surviving keys. One of them failed the writes of 5 rebuilds, beside refreshes. 4 harness runs with new seeds passed, with 23,116 signatures,
23,370 recovered shares and no late request that had a quorum. The earlier passes had not found that bug, and this one was not run without its fix.

| Finding | Frequency | Cause |
|---|---|---|
| **Sessions stayed open for 90 s after 3 disks were lost (P6)** | Seed 3303, in which some nodes had `ecdsa_mode = "baseline"` | A former holder, restored from a backup, had obsolete shares of 2 keys that then became unrecoverable. It started their move again every 2 s, and the blank holders accepted each plan. Why it had not erased those shares earlier is unknown. That history has no final phase; its 31,276 signatures and 24,621 stored shares are valid. Fixed: a holder that knows a higher settled version starts no move. |
| **10 of 11,669 requests of a client were late, by up to 87 ms**, while another offered 8,000/s on one ECDSA key and got 2,200/s (S6) | 2 of 2 runs, 10 nodes on 6 cores | Not isolated. All began within 280 ms after a holder of that key was destroyed or replaced. None failed. |
| **Under CPU starvation, requests with a quorum fail.** With the cluster and the harness on one shared core, 2,216 of 5,659 did | 1 of 1 run | That load needs about 2 cores, and retries add to it: 2.4 attempts per signature. |
| `node approve` asked for `--accept-key-loss` with only 2 disks lost (T8) | Twice, on earlier commits | For up to 4 s after all nodes start during a move, they do not yet report `has_settled_shares`. Fixed: the command waits for that. |

A first pass at `6c44efa`, at load averages of 100 to 340, had no violation in 4 histories with 84,196 signatures; one of them had no
blocked key to observe. Its 3 harness runs failed from CPU starvation, with 4 to 11 attempts per signature, as did 2 of 6 on an earlier build. Another of those
6 missed a trigger. None had a wrong signature or share.

That pass changed the checker in three ways. Another model later found that each had lost strictness:

| Change | What it missed | Now |
|---|---|---|
| A store kept 14 replaced shares in pages with damage, as D1 requires. So the recorder ran `node erase-damage` where a node reports damage | Any other unerased share on that node | It first checks that each replaced record shares a page with damage |
| A node counted as starting for up to 10 s, which excused a refused approval | The last finding | Removed |
| The overloading client was exempt from the check of P4 | `unavailable` without a deadline, and a client that gets no signature at all | Only its items with a deadline are exempt, and it must get a signature |

Not checked here: the brief's 48 nodes at 4,000 signatures/s, separate machines, several cells, corrupt nodes, and the bound of 1 s for
`overloaded`. No leak scan knows the VOLEs.

## The runs for 0.1.0

The checker's author started these runs. The product's author collected their results and wrote this section.

**Ten machines, at `83aa6bf`.** The faults were 5 power losses of the whole cluster and 8 of one machine, 7 of those with an erased
disk, as well as pauses and a one-way partition, during creation, refresh and recovery. The checker found no violation:

| Promise | Check | Observations |
|---|---|---|
| P1 | Signatures and their nonces; unchanged public keys | 21,351; 30,786 |
| P2 | Reported shares are on disk after a power loss | 340,245 |
| P3 | Secrecy | 256 |
| P4 | Requests with a quorum succeed | 18,113 |
| P5 | Salted hashes of shares are unchanged | 24,498 |
| P6 | Errors; key states | 36,905; 60,440 |
| P7 | Confirmed keys survive | 1,239 |
| P8 | Certificates of returned keys | 4,364 |

The harness ran beside it. It compared 12,358 recovered shares and signed with all 7,312 keys, but **18 of its 115,761 signatures
were late although they had a quorum**. The first three took 322 to 389 ms. The cause was not investigated.

**One machine, at `83aa6bf`.** Of the seeds 1000 to 1020, 16 passed. Five failed `check_errors`, with 18 connection errors at
healthy nodes in all. The 10 that we looked up occurred while a cluster of 1,000 nodes ran on the same machine at a higher priority.

**One machine, at `a056165`**, the last change of the product. Those five seeds and 2001 to 2003 ran without that cluster, and 7
passed. Seed 1001 failed `check_durability` for 2 of 900 keys: all 5 holders had the newest version, but 1 or 2 of them still had it
as committed, not settled, at the final inspection. No share was missing.

The checker was wrong. It inspected once no node had an open session or a pending key, but a holder resumes an interrupted
settlement only after the dealing timeout of 3 to 20 s (V3), and has no session meanwhile. To confirm this, we ran that seed's
12 nodes and its last fault 40 times on release 0.1.0, with more refreshes, and inspected every node repeatedly from the instant
at which the old condition held. In 5 runs some key was still committed then, including the pattern of seed 1001: committed on
2 holders and settled on 3. Every such key settled by itself, after 0.5 to 2.8 s. Inspecting the nodes in turn also shows that
pattern while a settlement is in progress. The original history was not kept, so this reproduces its symptom, not its schedule.
The recorder now waits up to 90 s for every key that is not lost to settle, and fails otherwise.

**The rolling upgrade** under load from `b613d24` passed once, on a commit shortly before `d264049`. The upgrade to `83aa6bf` was
seed 1000, which failed on 3 of the connection errors above. The later run of that seed included no upgrade.

## What the check of 0.1.0 found

| Finding | Frequency | Cause | Result |
|---|---|---|---|
| The retry of a confirmed creation got the final `creation_conflict`, after which an SDK creates a second key (L2) | 3 of 23 runs | A coordinator that held the seed only in the new layout treated an old holder's refusal as final. Two simulator tests expected this answer. | Fixed in `586eadc` |
| A batch item failed after 4 s with 3 healthy holders (P4) | 4 of 22 runs | A forwarding node never hedged batch items, and needed 2.5 s or more to give up on each paused holder. | Fixed in `2132440`: 3.97 s became under 300 ms in the simulator |
| A signature failed after 2 s with 3 or 4 healthy holders (P4) | 1 of 20 runs | A former holder with an obsolete share waited for paused holders, although others had refused its version. | Fixed in `aeae9ca` |
| A repeated refresh returned a later version, or dealt again | Every run with repeats | T4 and the API page promised more than the nodes do. No share is at risk. | The docs were corrected |
| 2 of 49,262 signatures with a quorum took 304 and 349 ms when a partition of 4 of 10 machines healed | First run on separate machines | Probably the retries for keys without a quorum, which arrived as one burst. A local run showed the same increase. | `92092be` addresses the burst; see the final run |

## Wrong guesses and corrections of the checker

- I attributed the first `unavailable` errors to a load average above 100. Recording each node's run-queue delay showed
  that the error after 4 s also occurred on nodes that had CPU time: it was the batch bug. A failure was then excused only if
  it lasted the coordinator's full 2 s, and too many nodes waited over 1 s for a CPU. Two early failures, both with
  "found no 3 holders" while every step was several times slower than usual, predate that record. Two later recordings, at a load
  average near 100 on 32 cores, had 112 and 17 failures of that check in the same 30 s. Those examined had that message, and some had made no attempt within their 2 s.
  The same binary passed at a lower load. So a lack of CPU is the likely cause. The checker no longer excuses it.
- The Python clients' own latency had a p99 of 650 ms, with or without faults, because one interpreter also parses the
  inspections. Latency is therefore judged only by the harness.
- These expectations were stricter than the rules, and were replaced:

| First expectation | Why the product was right | Replacement |
|---|---|---|
| A lost key is `unrecoverable` at one instant | It is `blocked` again while any holder is silent (R6), which also makes the node unready | It must reach that state within 90 s |
| A former holder always erases its share | Not if the new holders lost 3 disks before confirming (V1) | Lost keys are exempt |
| A reported version stays until a higher one settles on that node | The key can move away and back (L4) | Exempt if a layout in between excludes the node |
| A recovery completes while one peer is down | An unsettled version with 2 reachable shares needs that peer's answer (R6) | At most 5 keys may be blocked, by that peer, and they must resume |
| `audit verify` passes on a running node | A log of a few seconds has no checkpoint | It runs after SIGTERM |

Runs during which the machine's disk was full, and one in which a paused node received a SIGHUP from outside the test, were
discarded.

## The runs for 0.2.0-alpha.4

A model tester who had written none of the code ran the recorder with release builds without LTO, at load averages of 120 to 320 on 32 cores.

| Seed | Code | Result |
|---|---|---|
| 5101 | dc9a6cd2 | No violation in 33 checks; 41,552 signatures |
| 5103 | With the packed entries of 869b4b9f | No violation; 44,569 signatures |
| 5104 | e7145d12 | **No result:** the retirement of a layout took over 90 s, so no check ran |

In that run the drained node kept the shares of 309 moved keys as `blocked` for 150 s. A restart without load erased them within 7 s.

**Wrong guess.** The new throttle of the moves was blamed first. It does stay at 1/32 on that machine, where 7 nodes moved 12 keys/s at a rate of 50 each. But the audit logs showed that these keys had been dealt to the new layout.

**Cause.** A background job verifies the new certificate in each answer. If it ended after the query's timeout of 800 ms, the verified record was discarded with the answer, so every retry needed the same jobs.
The simulator shows the same symptom with jobs of 2 s. That the real run had this cause is inferred; the run was not repeated.

**Fix and argument.** The task keeps such records, and adds them to its known ones when its next round starts. A certificate is true whenever it arrives, and the late answer itself still counts for nothing.
No running round sees the record, so each round starts as if an earlier one had found it. `slow_jobs::former_holder_erases_its_share_with_slow_jobs` failed before the fix.
With jobs of 5 s the share still stays for over 2 minutes, for an unknown reason.
