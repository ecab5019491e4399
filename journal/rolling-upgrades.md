# Rolling upgrades

## Problem

Every release needed all nodes restarted together, and raised the directory format at its first start. A model tester who upgraded one zone at a time
from 0.2.0-alpha.2 to 0.2.0-alpha.3 could sign with 88 of 200 keys.

## Design

Links already negotiated a format. What was missing was a point before which a new release stores nothing new.

| Option | Result |
|---|---|
| Nodes raise their formats once all peers report the new release | Rejected. The rollback would end with the last restart, before anyone has observed the release, and a corrupt node would have a say |
| A new field of the cluster state | Not needed. Each change's header already names the oldest release that may act on it, and an older node already stops on it (C1) |
| The **cluster version** is the highest such version, and one record exists only to raise it | Built |

Commands refuse any other change that would raise it. The storage thread raises the directory format before it writes the change that allows that.
A finalization needs an answer from every node, without an override: it is never urgent, and a silent zone could still run the old release.

## Test

`tests/upgrade/next_release.py` edits the source into a later release. It sends a message that this release cannot decode, writes a file that this release cannot
parse, and treats one record as new. A Cargo feature would have put that code into the product, and a runtime switch would not be a second build.

Two runs of debug builds, with 8 nodes in 4 zones and 100 signatures/s: 6,541 and 7,578 signatures, none failed, the slowest in 135 and 174 ms.

## At the load of the brief

48 nodes in 6 zones, 60,000 keys and 4,000 signatures/s, with one zone restarted at a time. Release builds without LTO ran on 22 cores with IFMA of a shared machine, with their directories in memory.
Each row is one run, and no request failed or took over 300 ms.

| Step | Signatures | Median, ms | Maximum, ms |
|---|---|---|---|
| Upgrade of 3 zones | 89,912 | 1.5 | 167 |
| A rebuild on each release, while they are mixed | 54,465 | 1.5 | 28 |
| Upgrade of the other 3 zones | 91,969 | 1.5 | 112 |
| Rollback of 5 zones, where this run ended | 164,138 | 1.5 | 160 |
| Another cluster, before any refresh | 25,379 | 1.6 | 102 |
| Scheduled refresh at 100 keys/s, until a kill | 80,664 | 1.4 | 21 |
| The remaining 58,000 keys at 1,000/s | 233,250 | 2.6 | 83 |
| A pass without a due key | 62,026 | 1.6 | 23 |

### Without vector arithmetic

The same setup at e684eb1b, with `arithmetic = "library"`. Each of the two clusters ran once, and no request failed.

| Restarts | Step | Signatures | Late | Maximum, ms |
|---|---|---|---|---|
| By zone | Upgrade of 3 zones | 109,715 | **3,452** | 2,552 |
| | Two rebuilds | 67,583 | 0 | 49 |
| | Upgrade of the other 3 | 122,260 | **2,736** | 3,147 |
| | Finalization | 20,903 | 0 | 22 |
| By node | Upgrade of 12 nodes, where this run ended | 380,717 | 0 | 42 |

**So an upgrade by zone misses its target there.** [A later trace](signing-congestion.md) found the causes, and removed most of the late requests of one zone's restart.
An earlier run by zone, with its directories on a disk that builds were using, gave no result within 170 s. The full sequence of `tests/upgrade/run` has run only with 8 nodes.

### On separate machines

48 machines with 2 cores in 3 zones, at 71357b71 and its later release, with `arithmetic = "library"` and the same load; one run. Each zone restarted as soon as the previous one was ready, and no request failed.

| Step | Late | Maximum, ms |
|---|---|---|
| Upgrade of zone 3, which has 2 holders of the hottest key | **15** | 426 |
| Its rollback | **16** | 461 |
| Upgrade of zones 1 and 2 | **144**; 0 | 1,278; 254 |
| Upgrade of zone 3 | **586** | 1,304 |
| Finalization, stored by all 48 nodes within 2 s | 0 | 165 |

So the miss remains on the intended hardware. The hosts withheld 15% of the cores, and 56% of node 44's; we did not trace the late requests.

## Kills during a finalization

A test kills the command and all nodes at rising delays, and repeats the command. It found two bugs, neither of which lost data. A repetition that finished the locked entry exited with 1.
And one could exit with 0 although the nodes kept the old format. We take the cause to be a kill between saving the cluster file and the delivery, so the command now delivers first. With that state built by hand, all nodes then had the new format.
The test's kills depend on timing, and in its one passing run none left the nodes with different formats.

## Limits

Nothing detects that a developer has changed a message without a new peer format, except `tests/promises/upgrade` with the previous release.
