# The time that each command takes

Every command was timed against a local cluster of 48 nodes with 60,000 and 600,000 keys, and of 1,000 nodes. The 32-core
machine was shared, with a load average of 70 to 140, so only the comparisons that alternate are reliable.
`docs/reference/cli.md` has the current table.

## A fixed cost of 50 ms

With 60,000 keys, `sign`, `key show` and `node status` each took 65 to 77 ms, of which 45 to 65 ms was user CPU.
`audit verify` and `local destroy-node` used under 5 ms, and open no connection. A profile of `node status` showed only
`jent_*` functions: AWS-LC collects CPU jitter before its first random byte.

| Build | `sign`, 3 alternating runs |
|---|---|
| Default | 57, 54, 70 ms |
| `AWS_LC_SYS_NO_JITTER_ENTROPY=1` | 30, 23, 25 ms |

A node pays the same cost before its first link, so it is part of each rebuild. The CPU of 48 nodes until they were ready
went from 3.8 s to 1.9 s (one run each). Shares, nonces and identity keys already come from the operating system's
generator, so TLS now trusts nothing more than they do. The setting is in `.cargo/config.toml`. A build that does not read
that file is equally correct and keeps the delay.

`cargo install --git` and registry installations are such builds. `aws-lc-sys` 0.48 has no cargo feature or run-time switch
for it, and a package cannot set the environment of a dependency's build script. The remaining options were a second C
library (`ring`) or our own rustls key exchange, only to avoid AWS-LC's generator. Neither is worth 50 ms per process, so
the documented command sets the variable.

## What scaled

| Command | 60,000 keys | 600,000 keys |
|---|---|---|
| `key list` | 0.54 s | 5.3 s |
| `cluster can-stop` | 0.11 s | 0.22 s |
| `local replace-node` | 0.39 s | 3.8 s |
| `sign --batch` | 0.47 s for 10,000 rows | 4.6 s for 100,000 rows |

A change sends only itself to each node whose state digest matched the survey. The cluster file of 1,000 nodes has 338 KB,
so sending all of it would cost 338 MB per change.

## What the client could not fix

`key create` reached 4,000 Ed25519 keys/s for 20,000 keys and 2,600 keys/s for 600,000. The first guess was too few keys
in flight, but four processes at once gave only 5,100 keys/s. The nodes used 3.2 ms of CPU per key (5.0 ms in the long
run) and the client 0.13 to 0.17 ms, so the limit was the nodes' CPU on the shared machine.

`bench` at 20,000 Ed25519 signatures/s used about 180 µs of CPU per request, about a third of it for the verification after
the load. Wake-ups were 16% of its profile, so fewer runtime threads seemed promising. In 3 alternating runs, 32, 8 and 4
threads used 7.2 to 7.7 s, 7.1 to 8.0 s and 6.6 to 7.3 s, and the p99 was never better with fewer. The default stays.
