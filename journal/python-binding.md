# The Python SDK as a binding

## Problem

The Python SDK was a second implementation, of 2,700 lines. Each fix of routing, hedging or verification was needed twice, and several
reached only Rust. It listed 9 to 15 times slower than Rust, and signed a batch 7 times slower.

## Options

| Option | Verdict |
|---|---|
| `pyo3-async-runtimes` | Not built. Its Rust threads take the interpreter's lock for each result, which also has to work while the interpreter exits. Its global runtime is dead after a `fork` |
| Keep an event loop on a Python thread for the blocking client | Not built: two more thread switches per call |
| **One runtime per client, and Python threads that poll its tasks** | Chosen. A blocked thread parks without the interpreter's lock. An event loop watches one socket for all its calls |
| Native classes for keys and signatures | Not built. Data classes keep equality, `pickle` and `dataclasses.asdict`, and listing is within its target with them |

The blocking client runs the coroutines of `AsyncClient` with a wait that never suspends, so each method exists once.
[performance.md](../docs/reference/performance.md#python) has the figures. Threads cost 3 times the CPU of asyncio tasks; I did not profile that.

## Pitfalls

- `rand`'s generator is per thread, and a `fork` copies it. Workers of one parent would draw the same request IDs, and so create the
  same key. Every ID is therefore drawn on the client's own threads, which are new in each process.
- A forked process must not even drop its parent's runtime, since both share the `epoll` descriptor. It leaks it.
- A finished task's handle keeps the runtime's descriptors open, and a traceback kept that handle. A test of `close` found it.
- PyO3 was rebuilt whenever `PATH` changed, until `PYO3_NO_PYTHON` was set.

## Tests

The old tests forged answers by patching the Python transport. Their rules are tested on the Rust client, with mock nodes or in the CLI's tests.
Two had no counterpart and got one: `batch_outlasts_an_overload` and `hedge_names_the_silent_node_and_the_age`. The Python tests now
use only real nodes. CI builds the module with Cargo, beside the other crates, and builds the wheel once, during `.ci/install`.
