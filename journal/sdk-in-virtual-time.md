# The SDK in virtual time

**Problem.** The simulator ran no SDK code, so hedging in the client and hedging in the planner were never tested together.
The SDK's own 102 tests used loopback TCP. 19 of them paused Tokio's clock and advanced it by 1 ms per real millisecond, which a
starved kernel could still overtake; the others used real time. The suite took 30 s on a loaded machine, for 7 s of CPU time.

## Options

| Option | Result |
|---|---|
| A sans-I/O core | Not built. It rewrites `dispatch.rs` and `endpoint.rs`, whose heuristics are about to be replaced, before tests exist to compare the old and new behavior |
| A trait for whole HTTP requests | Not built. It boxes a future per signature, and `connection.rs` would not run: stall detection reads the progress of TLS records and of bodies, which the slow-link tests cover |
| A thread-local environment behind a feature | Not built. No call site changes, but a workspace build would unify the feature into the executable |
| **A trait for sockets, lookups, the wall clock and random values** | Chosen. All SDK code runs, with TLS and HTTP/2 |

The signing path gains one indirect call per socket operation and per random value, and no allocation or lock. That was not timed.
A request ID is now one fill of 16 bytes instead of 16 draws.

## What breaks a replay

Each was found by reading, before the first run.

| Source | Remedy |
|---|---|
| `rand::random` and `SystemTime` | `Environment` |
| `select!` without `biased` draws from the runtime's generator, whose seed is an unstable API | `biased`, in 3 places. Each now prefers a result to a timer that expires at the same time |
| `tokio::sync::watch` wakes its receivers in random order | The mock uses `Notify`. The resolver keeps it, so concurrent dials behind one slow lookup do not replay |
| Lookups and the verification of pages run on threads | `Resolver::with_callback`, and `Environment::is_deterministic` |
| h2 expires reset streams by the real clock | They do not expire in a deterministic environment |
| hyper's `Date` header changes the length of a response | Off |

TLS uses the system's generator, which changes no length.

## The moved tests

No assertion, bound or workload changed. These parts of their setup did:

| Before | Now |
|---|---|
| Loopback, without delay | 1 ms each way, twice behind the rate-limiting proxy |
| New random choices in each run | Seed 0. Seeds 1 to 40 pass too |
| A lookup thread that sleeps for 5 s | A lookup of 5 virtual seconds. `keymend-api` tests the thread |
| A full accept queue drops handshakes | `Link::CUT` |
| Three tests of ending runtimes ran their mock on a multi-threaded runtime | It runs on a current-thread one. The runtime that ends is the same |
| `batch_returns_each_result_at_its_index` on 2 threads | Unchanged, and so the only one in real time, since only one thread can pause the clock |

The suite takes 1.7 s on 5 cores. The 3 expected failures still fail with their messages. All 11 mutations whose tests use the mock are still killed.

## First results with real nodes

`cargo test -p keymend-sim --test sdk -- --nocapture`: 9 nodes in 3 zones, 200 Ed25519 signatures/s, jobs that take no time, 3 seeds.
Without a fault, a call takes at most 4 ms. No call failed or took more than 300 ms.

| Fault of one zone | Slowest call, by seed |
|---|---|
| Pause, or power cut | 45, 74, 45 ms |
| 5% loss on the client's links | 109, 85, 91 ms |
| 150 ms on its outgoing peer links, and each way on the client's links | 178, 129, 129 ms |

A slow zone is therefore harmless at this load. The late requests seen on separate machines probably need queues, and so `job_time` and a higher rate.
