# Evidence in the audit log

A `signed` event had only the hash of the item. It could confirm a known payload, but not say which address had signed what, and nothing in
it came from the client.

| Option | Result |
|---|---|
| Only the coordinator logs the request | Not built. One lost disk or corrupt node hides it |
| Every signer logs it | Not built. Five-holder ECDSA would store 5 copies |
| The first 3 signers log it | Chosen. One of them is honest, and one survives 2 lost disks |
| Whole messages | Not built. One can have 256 KiB, so a client could fill the volume 400 times as fast |
| Messages of up to 128 bytes, otherwise SHA-256 | Chosen. The item hash covers the message itself, so a longer one is needed to verify the other arguments |
| One line per batch with the client's signature | Not built. A line would depend on another file |

A repeated item is logged only within a budget. A corrupt coordinator could have used that: first five signers, and then, with the budget spent,
the two that had logged no request. So the first event with the request counts as new.

## Cost

Release builds of 7 local nodes signed the default mix of `keymend bench` at 1,000/s, in 3 alternating runs at a load average of 47 on 32 cores.

| Per signature | Before | After |
|---|---|---|
| Plain bytes | 1,837 to 1,968 | 2,707 to 2,850 |
| Compressed bytes | 403 to 427 | 736 to 764 |
| CPU time of all nodes, µs | 2,096 to 2,307 | 2,261 to 2,400 |

Three copies of a signature and a digest are 288 bytes, which no compression removes. In isolation, building, encoding and appending one event
took 6.4 to 7.0 µs without the request and 6.9 to 10.9 with it. callgrind, which lacks the SHA instructions, counted 53,000 and 85,000 instructions.

A query verified those 10,127 requests in 0.39 s, with 1.4 s of CPU time. One request ID took 0.03 s.

## Wrong guess

We tried to count a whole node's instructions under callgrind. The node does not start there, because it cannot install its signal handlers.

## Model review

One corrupt log could omit a row's co-signers, set its median time by repetition, and get `verified` under a client key of its own. A row now
has the co-signers of all events and one time per log, and an unknown client is reported.
