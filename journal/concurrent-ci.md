# CI in 15 minutes

**Problem.** `.ci/run` took 39 to 49 minutes on 32 cores, and stopped at its first failure. Its 10 steps ran one after another.

## Where the time goes

Measured at 35302c95 from a clean checkout on 32 cores, which other builds shared (load 50 to 120), so wall times are upper bounds.

| Part | Wall time | CPU time |
|---|---|---|
| Build of all tests | 150 s | 2,560 s |
| The build with `plaintext-tap`, inside a test | 122 s | 600 s |
| The Python module | 24 s | 90 s |
| Python environment | 55 s | 50 s |
| All 1,744 tests under nextest, 20 at a time | 254 s | 2,180 s |
| Python SDK; integration | 67 s; 202 s | |
| Promises | 517 s: 244 s to record, 200 s for 3 scans for secrets | |

The tests need 70 s of the machine's CPU time. The rest is waiting: the CLI's tests take 1,675 s in sum, and use 537 s of CPU time.
Three tests take about 2 minutes each: the documented deployment, the hedging bounds, and the fixed seeds, of which seed 186
takes 134 of 200 s. Its ECDSA setups expire every 30 virtual seconds.

## Options

| Option | Result |
|---|---|
| nextest, weighted by node count | About 4 minutes instead of 9. Not chosen: CI must run the README's command, and running both doubles the load. It is the next step if that rule is dropped |
| One `cargo test` per executable | The same gain and the same objection. Not built |
| Cores for each step | Not built. Compilers would leave the cores of waiting tests unused |
| Node data on tmpfs | Not built. At load 110, 300 syncs took 3.7 ms at the median and 18 ms at most, so the disk was not the cause of timeouts. Three tests also need `/dev/shm` as a second device |
| **`cargo test` as it is, the other cluster tests beside it, and all else in idle CPU time** | Chosen. `SCHED_IDLE`, not `nice`: a node's background threads already have nice 10 |

| Further change | Gain |
|---|---|
| `--examples` gives the tap build the features of `cargo test`, so it reuses the dependencies | 122 s to 63 s |
| The scan for secrets compares at a match's offset, instead of searching the file again | 53 s (under a profiler) to 28 s per scan |
| The five-holder hedging cases run beside the others | 115 s to 76 s |
| The SDK's tests run in [virtual time](sdk-in-virtual-time.md) | 30 s to 2 s |

Each pair is one run before and one after, under different loads.

## The bound

The critical path is the build, and then `cargo test`, which runs its executables in turn and waits for the slowest test of each.
The parts above gave an estimate of 4 + 9 minutes, and `.ci/install` seemed the second-longest path. That was wrong. From a clean checkout at a load of 50 to 110,
the build took 280 s and `cargo test` 360 s, but the two release builds of `.ci/install`, which get only idle time, ended after 1,008 s.
On an idle machine with 32 cores, one run from a clean checkout passed in 482 s: 171 s for the build, then 309 s for `cargo test`, beside 435 s for `.ci/install`.
A whole run without clippy used 250 CPU minutes and 4.2 GB of disk, besides the temporary builds of `.ci/install`. That is 8 minutes of 32 cores,
and over 2 hours of 2 cores.

## Runs beside other builds

Idle priority ranks a process only within its session, because the kernel shares the CPU equally among sessions. The guess that a run
would hold its own beside other users' builds was wrong.

| Load | Build | `cargo test` | Integration | Promises | Failures by timeout or `overloaded` |
|---|---|---|---|---|---|
| 110 to 160 | 262 s | 919 s | 445 s | 675 s | The demo, a node's audit test, the promises' availability check |
| 150 to 330 | 622 s | 859 s | 460 s | 784 s | The demo, a layout change under load, a restore of 1,000 keys, the availability check |

All of these had passed in the first measurement, and starvation is the probable cause: alone on 5 cores, the second run's executable passed its three CLI tests in 27 s. They remain the tests that depend most on real time.
The first run also found a race: a forked child kept a closed directory's lock until its `exec`. `DirectoryLock` now unlocks explicitly. The share file
does not, because the child's later close would count as a foreign write.

## A required rare state

`AbandonedCreationErased` was optional, as one of the states that "fewer than 1 seed in 10,000" reach. It had 9 of 3,000 seeds. That suffices for a long run,
but the 1,200 seeds of `cargo test` would miss it after 3% of all changes. An activity that lets only 1 or 2 holders commit a creation raises it to
36 of 3,000, and to 149 of 12,000 new seeds in both ranges, of which none failed.

## Parallel withdrawal tests

`.ci/withdrawals` had become the longest step, with 14 minutes on 32 idle cores. Most of that is waiting, such as the 3 s after each start of a gateway.
It now runs one pytest-xdist worker for each 8 cores, and none below that. Each worker has its own cluster. A test of the gateway has its own chain, co-signer and history, so any worker takes it.
The other tests of a file share fixtures, and stay in one worker in their order. Each worker keeps the order of a sequential run. No limit, delay or workload changed.

| Workers | Cores, on a busy machine | Passing runs |
|---|---|---|
| None | 2, shared with the runs of 4 and 6 workers | 982 s |
| 4 | 4 | 331 and 287 s |
| 6 | 4 | 180 s |
| 8 | 4 | 162 s |

With pytest 9.2, pytest-xdist 3.8 silently ignores these groups. A run with 4 workers passed their tests by chance, and two runs with 8 split the stages of `test_recovery.py`. Version 3.9 keeps the groups.

The first run also found a race in `test_changed_repetition_after_a_restart_replaces_a_refused_payment`, which read a balance before anvil had mined. It now waits for the receipt.
