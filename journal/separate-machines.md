# The main job on separate machines

## Questions

One machine with 32 cores leaves three questions that only more machines can answer.

1. `zone-faults-in-turn` has no late request there, but its rebuild takes 6.7 s with all cores busy, and 48 nodes should have 96. Do the faults make a request late on 48 machines with 2 cores, and does a zone's rebuild end within 3 s?
2. The median was 20 to 24 ms at a round trip of 2 ms. Loopback has neither that delay nor the cost of real packets. What is it now?
3. The peak rates exceed what one machine can run. What are they, with all nodes and with a zone cut off?

The smallest cluster that answers them is the brief's: 48 machines with 2 cores, and one with 8 for the load.

4. Both halves of `million-shares` pass with 6 nodes. One machine cannot hold 48 such nodes, each with the catalog of 10 million keys. Does a rebuild take at most 20 s there, without a late request?

That needs 48 machines with 4 cores, and 4 with 6 for the creations and the load.

## The brief's cluster at e684eb1b

One run of 200 s at 4,000/s, on EPYC machines without AVX-512, whose hosts withheld a median of 0.12 cores. Their traffic passes through tunnels that use more CPU than the nodes.
The earlier column is one run of 35302c95 on such machines.

| Fault | Late or failed at 35302c95 | At e684eb1b | Maximum, ms |
|---|---|---|---|
| None; the median fell from 20 to 24 ms to 10 to 12 | 18 | 0 | 152 |
| A holder of the hottest key is destroyed, and rebuilt in 0.8 s | 15 | 0 | 155 |
| It loses 10% of its packets | 87 | 0 | 262 |
| A zone is 150 ms slow | 8,120 | **282** | 563 |
| A zone loses 3% of its packets | 5 | 0 | 206 |
| A zone's disks have 50 IOPS | 9 | 0 | 182 |
| A zone is cut off for 22 s | 4,242 | 0 | 270 |
| A zone is destroyed, and rebuilt in 0.6 to 1.0 s | 5,530 | 0 | 241 |

We guessed that the 500 MB/s of three-holder signatures queued on the hot links. That was wrong: every late request had one holder in common, whose host withheld 0.64 cores.
Those keys had 2 slow holders and a stalling third one. The planner also predicted 225 ms for five holders, which took 303, because it ignored that two slow holders are in series.

| Ramp, one run each | First late request, per second | Target | Then |
|---|---|---|---|
| All nodes | 21,890 | 40,000 | The machines use 1.6 of 2 cores, half of it outside the nodes, at 1,500 µs of node CPU per signature |
| A zone is cut off | 7,070 | 10,000 | They send 700 MB/s in total |

Even with free tunnels, 96 cores allow 64,000/s at that cost; with them, about 32,000. Past either peak, the p99 jumps to 5.5 s while the median is below 200 ms.

## The same faults at 4932b60a

[scaling.md](../docs/reference/scaling.md#48-machines-with-2-cores) has the figures: 3,986, 404 and 126 late requests in three runs, and 6,582 in a cut of 5 minutes. **That is worse than the run above** for the cut and the zone's rebuild.
The machines differ, so these runs cannot separate the code from the hosts. In the first two, nodes 44 and 17 lost 1.0 to 1.2 and 0.6 cores to steal time, and in the third node 44 lost 0.75.
One of the two holds 591 of 591, 154 of 164 and 66 of 70 of the keys with a late request; by chance it would be a fifth. In the long cut, nodes 22 and 29 lost 0.9 and 0.8 cores, and hold the three keys with the most late requests.

So a zone's fault costs no late request only while every other machine has its cores. A cheaper three-holder signature would widen that margin: it still sends 117 KB.

## The large cluster at 7cac30c3

One run of 300 s of `scenarios/separate/ten-million-keys.toml`, with IFMA and 30 ms between the zones. The median was 50 ms. All 4,163,446 rebuilt shares were equal, and no signature failed.

| Beside the rebuild of 1.04 million shares | Rebuild, s | Late |
|---|---|---|
| Its zone is cut off 3 times for 1.5 s, from the clients too | **54.5** | **8,211**, up to 2.6 s |
| A helper runs for 10 of every 100 ms | 13.1 | **2** |
| A helper loses 5% of its packets | 10.7 | 0 |
| A helper's file system is frozen for 30 s | 12.6 | 0 |

The scaled scenario passes its flapping zone in 15 s, so it lacks something: its cuts last 1 s, and it has 4 helpers instead of 47. One of the 4 load machines had about 93% of the late requests. Neither cause is known.

- A restarted node served after 3.5 s. The largest node had 1,580 MB, before a later fix for repeated rebuilds.
- Creating the keys took 1,346 s. The rate fell from 12,000/s to 3,500/s while one host withheld 62% of its cores; every creation needs all 5 holders.
- **`key list` was unavailable afterwards.** The 4 replacements and the restarted node had not compared their catalogs after 4 to 8 minutes. The scaled scenario never lists, so only this run showed it.

## The large cluster at 4e8bd5df

The same scenario, once, after the fixes of the rebuild's plan and the catalog's steps. [scaling.md](../docs/reference/scaling.md#a-million-shares-per-node) has the figures.
The flapping zone's rebuild fell from 54.5 to 19.4 s, its late requests from 8,211 to 1,154, and `key list` worked right after the run. The other three rebuilds were **slower** than before, on hosts with more steal time.

- 1,108 requests were late during the three cuts. A load machine then had 400 to 800 sockets in TCP backoff. Each of the 1,000 SDK instances sends 4 requests per second, so we guess that each has to discover the cut by itself.
- The rebuild of 29.7 s repaired only 8 shares in its first 12 s, and that node never became ready. Neither had been seen on one machine.
- `merge` failed the run for more than latency. The monitor got no answers from node 23, whose host withheld 60 to 85% of its cores, and from the throttled helper; and it did not cover the whole load.
- After a restart of all 48 nodes at once, they served after 3 to 8 s, and had compared their catalogs after 73 to over 100 s.

## Further questions

5. Where does the main job's time go on machines that do not share their cores, and how far is each phase from its limit? [time-breakdown.md](time-breakdown.md) has the answer.
6. Do this release's last changes of the planner, the rebuild and the catalog remove the late requests and the slow rebuild above, which no run on one machine showed?

Answer to 6: the slow rebuild, yes; the late requests, no. Three runs at 71357b71 had 3,419, 200 and 227, a cut of 5 minutes had 1,036, and an [upgrade by zone](rolling-upgrades.md#on-separate-machines) 761.

## Questions for 0.2.0-alpha.5

7. Where does the time go at 6f5ce54e when a zone is cut off at 4,000 to 12,000 signatures/s, when it is rebuilt, and after a power loss of all nodes? Which late requests follow a pause of a holder's host?
8. Do the changes that follow from that table meet the targets there, against a082da2f on the same machines?

One machine cannot answer them: 48 nodes with three-holder ECDSA exceed its 32 cores at half of that rate, and loopback lacks the cost of packets. The smallest cluster is again the brief's.

[time-breakdown.md](time-breakdown.md) answers 7, and [margin-results.md](margin-results.md) answers 8.
