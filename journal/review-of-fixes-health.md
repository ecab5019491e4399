# Review of the fixes: audit log, process and health

A model review of R10 and D3, by a reader who wrote none of the fixes. It used clusters of 5 to 11 real nodes, full `tmpfs`
volumes, a preloaded library that shifts the clock and delays or blocks writes, Prometheus, and the simulator.

## What got through

| Attempt | Result | Fix |
|---|---|---|
| Ask for help with each new version of a key | 200 versions gave 200 unbudgeted `contributed` lines, and a corrupt node can chain versions without a client. By reading, it can provoke `repaired` too | The cause of a repair names the key, not the version |
| Stall the data volume of an idle node, then `can-stop` two others | Exit 0, and 77 of 442 requests then failed. The audit log was on that volume, but had nothing to write | A new fault of the store makes the log write a checkpoint |
| Set one clock 45 s ahead or 10 minutes behind | `can-stop` failed for every node, because that node refused the inspection | It is not inspected |
| Reach the reserve while signing | The log reported the fault only once it refused events, so the last signatures waited in memory, where a restart loses them | It reports the fault up to 1 MiB earlier |
| Start on a volume without a free byte | 4 of 5 nodes were ready, since their file's last page had room | The same margin |
| Set a retention on that volume | Nothing was deleted, since a rotation needs space. The forecast was 9,999 days | The log applies it when it opens, and a failing log gets the real forecast |
| An archive script that hangs, or is slower than the log | Its children outlived it; the forecast stayed at 9,999 days | A process group; the command must catch up |

Rejected options:

- Counting a node with a faulty store as no holder is false when its audit log has its own volume.
- Stopping at `audit.min_free_bytes` whatever the length of the open file would stop small installations that work today.
- Deleting files until a write succeeds would let another program's runaway output erase the whole log in seconds.

## What held

- The holder counts and `can-stop` equalled a scan of the share files with one node killed, paused for 13 s, or up to 10
  minutes off. In a move, no key of 1,180 showed fewer than 5 holders, and the total peaked at 1,194.
- With all audit volumes full, a node repaired 200 of 200 shares, and the events were written once there was space.
- An archive command, a directory name with spaces and shell characters, and 4 kills under load gave one unbroken chain.
- No node declared a fault with 400 ms per `fsync` during 6,000 creations and a rebuild, or with 7 nodes on one core at over 100
  times their capacity.
- Two holders that withhold, deny or invent inventories neither hold up a start nor make a key unrecoverable.
- No alert fired during a drain. A lost zone and a total outage each paged.
- `demo` and the README's commands work for an unprivileged user with 4,096 descriptors and 8 MiB of locked memory.

## Still open

- A node that reaches no peer, but that Prometheus or the CLI reaches, adds its keys with 1 holder to the counts.
- When a write fails or stalls without warning, the signatures of the next 50 ms or 3 s wait in memory. Closing that gap needs a
  write before each release.
