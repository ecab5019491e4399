# Anonymous HTTP traffic

## Problem

All requests of a listener shared one memory budget, and the event loop served them in the order of arrival. Two connections
without a credential, with 3,200 request heads each and no body, held that budget for 60 s, and `/livez` answered 429. The fair
queue added a second fault: it filed a request under the client that it named, before anyone had verified the signature.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Verify the header before reading the body | The signature covers the body |
| Trust a connection after its first valid request | A proxy mixes callers on one connection |
| A smaller budget for new connections, which refuses when it is full | Stalled requests then exclude every new client |
| HTTP on its own thread | Two wake-ups per signature, and clients still share that thread with the flood |
| Serve the connection that has used the least time | A flood of new connections always wins |
| **Verify on arrival, evict what has stalled, and ration CPU time by address and connection** | A request that an overloaded node refuses now costs one verification |

## Results

Six local nodes in the development profile, on a machine with other load, and one run each: the figures show only the order of
magnitude. A client signs 50 times per second, with a p99 of 14 to 43 ms when it is alone. Each node gets one flooding connection.

| Flood | The client's p99 before, ms | After, ms |
|---|---|---|
| `GET /metrics`, 3,000 at a time | 600 | 19 |
| `GET /v1/cluster`, 3,000 at a time | 213 | 10 |
| `GET /v1/openapi.json`, 3,000 at a time | The client's run failed | 32 |
| `POST /v1/cluster` with 15,000 invalid changes | 138 | 14 |
| Forged batches of 4,096 | 111 | 18 |

## Surprises

- A response's `public_key` was derived on the event loop, after the signature. For a batch with long paths that is a million curve
  operations, outside every queue and window.
- hyper polls an HTTP/1.1 handler inside its connection's task. If both wait in one FIFO queue they would deadlock, so the handler has its own task.
- Rotating over addresses was not enough for probes. With 50 connections flooding `/metrics`, `/livez` from another address took
  247 and 284 ms (medians of two runs), probably because each of its polls waited until the flood's last turn was paid for. A smaller budget
  per address leaves credit in the common one: 13 and 9 ms.
- The limits cover the node's own work only. When the flooding processes and other load saturated the machine, an event loop waited
  for a core 85 to 95% of the time, and signatures failed.
