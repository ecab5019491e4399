# The catalog's files: a log and sorted shards instead of redb

## Problem

The catalog [made `brief` and `brief-creations` slower](cost-of-catalog-and-log.md), and 10 million rows took 2.3 GB and a scan of 12 s at each start.

## Diagnosis

42ad64d7 ran `brief-creations`, shortened to 14 s, alternately with its redb files on the shared disk and on tmpfs, on an idle 32-core EPYC without IFMA.
The build had `lto = "off"` by mistake, which saturates that machine, so only the difference between the rows counts.

| Catalog | Median, ms | Failed of 55,915 | Written to the disk per run, GB |
|---|---|---|---|
| On the disk | 5,313; 3,093; 3,824 | 40,055; 28,164; 33,892 | 8.8; 8.7; 8.4 |
| On tmpfs | 530; 483; 18 | 10,363; 6,622; 0 | 6.3; 6.6; 7.3 |

So the files cost about 2 GB of random writes, for 120 MB of rows. In a profile of 24 nodes with 8,000 keys, the catalog's thread had 5% of the samples;
that share grows with the cell, since every node stores every row. A row changed 5 pages of the tree: its own, and those of 4 summaries.

## Options

| Option | Verdict |
|---|---|
| A log in front of redb | It delays the random writes, but at 10 million rows each flushed row still has a page of its own. The size and the scan stay |
| All rows in memory, with a log | 10 million rows need at least 410 MB of a node's 1.5 GB |
| One sorted file and a log | A rewrite of 419 MB blocks the thread and the disk for seconds, and a copy would rewrite it 150 times |
| A general LSM library | Not tried. It brings its own threads and caches, and the summaries would again be items that each row rewrites |
| **64 sorted shards and one log** | Built. The others were judged by calculation |

The summaries are in memory, and in each shard's footer. Rows of a block share their version and namespace, so one takes 41 bytes instead of 230.

Which shard to rewrite matters. The fullest is right for random rows. But a copy fills the shards in turn, and the remainders of the finished ones would
occupy the memory, so that the current one is rewritten ever more often. The oldest is right for a copy, but beside 200 creations/s it would rewrite all shards each time.
The product of both serves both.

## Result

`measure_ten_million_rows`, one run each in the test profile, on different busy machines:

| | redb | Log and shards |
|---|---|---|
| Size | 2.3 GB | 0.42 GB |
| Copy | 85 s | 42 s |
| New rows and a sync | 17 ms for 100 | 14 ms for 200 |
| Opening | 3.2 s | 0.7 s |
| Opening and reading all rows | 12 s | 1.7 s |
| Peak memory | 39 MB | 54 MB |

Up to 65,536 rows, a node only appends. redb remains a dependency for the conversion of its files, because only a catalog knows the keys that all holders have lost.

## A slow round after a restart

A named creation could wait for 5.5 s after 10,000 creations and a restart of all nodes. The files were not the cause: with the new ones, 12 nodes still took 3.8 s to
become ready. The last seconds' rows had reached only their holders, so the catalogs were "nearly equal" everywhere, and the round compared pages of 16 rows, one step at a time.
It now keeps whole pages where at least half of a prefix's children differ. The same restart took 1.1 s in the slower development build, and each named creation 0.13 s, one run each.
Other passes keep the small pages, because nothing waits for them, and a bulk creation would otherwise make every peer send every page.
