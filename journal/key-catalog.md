# The catalog of keys

## Problem

A key's existence and its latest version were recorded only beside its shares. On 12 real nodes, with the 5 holders of a key
restored to an earlier backup, the key "did not exist", its name got a second key, a confirmed refresh was undone, and
`cluster status --check` passed, although 7 nodes had current disks. Thirteen known issues had this cause.

## Design

Every node stores one **row** per settled key of its cells: key ID, namespace, layout and version number. A higher
(layout, number) replaces a lower one. Rows are unsigned, because a certificate would give every node every chain code.

**A row only withholds a conclusion or raises a number.** It never installs, erases or releases a share. Every earlier rule
(R6, R8, S7, V1, V3, the markers) stays, so P7 does not depend on the catalog.

A node stores a row from three sources:

1. A settle certificate that it has verified itself.
2. Announcements of 3 holders of that version, which agree on every field. Holders announce once a second.
3. A comparison in which the nodes that report exactly this row could be 3 holders of one key (3 nodes, at most 2 per zone).

A **pass** compares the catalog with those of all cell peers, along a tree of key ID prefixes with 16 children per node.
Each **step** is one request, sent at one instant on the existing links, with a random ID. It counts only if a majority of
each of the node's cells, in every active layout, has answered that request.

- A summary step gets a count and a sum of row hashes per child. A child is finished if a majority has this node's summary, and
  the peers with another summary and at least as many rows could not be 3 holders.
- A page step first fetches the rows of the other children from one peer. All peers then answer with the collision-resistant hash
  of their rows, and send the rows only if that hash is neither this node's nor the fetched one. Sums only select pages: no row is
  accepted because of a sum.
- Per key: 3 possible holders agree: store. Otherwise, a majority lacks it: absent. Otherwise: undetermined. An undetermined row is never stored or relayed.

The first pass of a process is its **round**. It follows a scan of the node's own rows and entries, and is repeated when the node
learns of a layout. The same pass is the copy of a replacement, the conversion of an earlier release's directory, and the background comparison.

A row whose version the node should hold, and lacks, opens a recovery task. The existing rules for tasks then refuse denials and
scans, and report the key `blocked` or `unrecoverable`. If only lower versions have 3 shares, the holders deal again, above the row's number.
Until its round has finished, a node denies no key, and is no evidence in a listing or a retirement. A named creation needs the
round of the holder itself, or of 3 holders, one of which is honest and refuses for all.

## Argument

**No invented row.** Sources 2 and 3 need nodes that could be 3 holders of one key, so one is honest. It had the row from source 1 or,
by induction, from 2 or 3. One or two reporters, or one zone, never create a row.

**No forgotten row.** Let a node finish its round without a row or a doubt for key K. Then one step had a majority whose answers lacked K. The
request went to processes that were linked at one instant, and a process never removes a row. (One that empties a damaged file counts as lacking its rows from the start of the step.) So at that instant a majority of the cell was corrupt or
lacked the row. Nodes that are restored in turn therefore do not add up. The result lasts for the process: it takes part in every later dealing of its keys.
A denial and a listing need 3 holders with a finished round, and a name all 5 holders, 3 of them with a round.

So **a key or refresh is forgotten only if a majority of its cell lacks its row at one instant**, through restores, lost disks or lies, *and* the earlier rules fail too.
A row spreads within about a second of the settlement. Until then, and in a cell of 5 or 6 where 3 or 4 holders are a majority, only the earlier rules apply.

**No delay of the main job.** Signing and repair read no row. A blank node starts its pass after its rebuild, and its `is_complete` does not wait.
A restarted node's report of `is_complete` and its readiness wait for its round, for at most 3 s. Undetermined rows open no task. A step without a majority is repeated, with the processes that are linked then.

**No new way to lose a share.** The only new write of shares is the dealing that replaces a version below the row. It is an ordinary resharing: V1 erases its parent only after the
new version has settled. Each dealer checks its own row, so a corrupt coordinator cannot cause it.

## Options

| Option | Why not |
|---|---|
| A flag `is_complete` per catalog, with only complete catalogs denying | It needs a conversion state, a rule for joining nodes, a wait in retirements, and a rule for cells without a complete majority. One corrupt node keeps a replacement in a cell of 5 incomplete for good. It gains only the case of a majority with blank disks beside silent survivors, which the inventory markers already cover |
| A round that asks only for the rows that are placed on the node | Each of 47 peers scans its whole catalog at each start. Stored sums answer a restart with one request |
| Rows written before the client's answer | A round trip and a sync more per creation, and no creation without two thirds of the cell |
| Rows in memory | 800 MB and 22 s to load at 10 million rows |
| Storing a row that one node reports once all have answered | A corrupt node's invention would then have 3 reporters, and reserve a name for good |

## What failed on the way

| Attempt | Result |
|---|---|
| The round as a condition of the internal `is_recovery_complete` | The delay changed which peers count as completed in R8. Added nodes beside 2 dead ones never completed, and holder counts dropped during a move. Only the status and the readiness wait now |
| The round without a gate on readiness | 48 directed tests failed: for a few milliseconds a ready node refused names and listings |
| Revoking the round at each new layout | An import just after a layout change was refused, and added nodes that never start would have revoked it for good. Only a layout that precedes the start, or a retirement, revokes it now |
| Pages of 512 rows from the start, with only the first step waiting for the rebuild | At 100 kbit/s both slow-link rebuilds stalled: a page takes longer than its timeout, and each retry adds 4 more. Every step now waits while keys are pending, and pages start at 32 rows |
| A retryable refusal for the seed of a lost key | The entry node returned it at once, instead of collecting `key_unrecoverable` from 3 holders |
| An unchecked node as "uninformed" in a listing | One corrupt holder could then vouch for 4 restored ones. It now sends no scan |
| Large pages for a few differing rows | Not built. Rows in flight make every peer differ, so each would send its whole page: by estimate 400 MB/s in a cell of 48 at 100 creations/s. Nearly equal children are split to 16 rows, at one step per second |

## The limit

With a majority of the cell restored, blank or corrupt, and the rest silent, the running nodes receive the same messages as in a run in which the key was never created and the rest is down.
In that run they must serve (T3, P4), list, and let dead nodes be drained. If the rest answers but could not be 3 holders, the run equals one in which it has invented the row (K2).
So no design that keeps those promises closes the case. The 5-node tests of the former known issues now assert this limit, and `tests/rules/catalog.rs` has each on 12 nodes.

The first seconds of a row were a choice, not such a limit. [The answer now waits for the row](bugs/row-spread-after-the-answer.md), with a timeout in place of the quorum that the table above rejects.

## Retained damage

A power loss can leave a page or a record that names no key, or a key that never settled. Erasing it because no row is missing would make a share's erasure depend on the catalog.
So it stays, and is only a warning once every row has its 5 shares. If the nodes with damage could be all 5 holders of a key, the check still fails: the key can predate the catalog, or all nodes can have misread both files.

## Evidence

| Check | Result |
|---|---|
| Random simulation with stand-in arithmetic, before and after the merge with the verdict and erasure certificates | 0 of 11,000 and 0 of 10,000 seeds failed, of both ranges. A quarter have the restored minority; 145 of 2,000 restored all 5 holders |
| The same with the mutation `ignore-row-without-share` | 11 of 400 seeds failed |
| 12 real nodes of 0.2.0-alpha.3 with 3,001 keys, upgraded with a zone down and 16 kills | Every round had ended 0.2 s after the last kill. After a restore of 5 holders to that release's backups, the key was `unrecoverable` and kept its name |
| 12 real nodes with 20,000 keys, test profile, on 4 shared cores | The catalog's thread used 7% of a node's CPU time during the creations. A replacement's round ended 1.9 to 2.5 s after its recovery (3 runs), and cost one peer's catalog thread about 55 ms |

Not measured: 48 nodes under signing load with creations, and a large rebuild against the previous release.

## Later finds

| Find | Fix |
|---|---|
| A model review: a step ended 50 ms after any majority, so one corrupt member of it could split every prefix and make the round endless | Steps wait for all peers once a pass descends deeper than 10 million rows need, or a row is undetermined |
| 1 of 28,000 seeds: a corrupt node in a bare majority left about 200 empty prefixes in a background pass, which took a second each | The step after an empty prefix follows at once |
| Another: the disks of 3 holders were full when they wrote their row. "A pass finds it again" was wrong, because no 3 nodes had it | A failed write causes another scan of the node's entries. The first guess, a slow pass with tiny pages, was a separate bug |

## A round with 10 million rows was bound by its round trips

On 48 machines 30 ms apart, with 200 creations/s, 4 replacements and a restarted node had not finished their rounds after 5 minutes, and listings failed.

A pass had one open step. A copy needs 25,000 pages, each with a fetch and a vote: 27 minutes at 30 ms. A restarted node lacks about 1,000 scattered rows, each of which takes about 5 steps.
Reading showed a second cause. A peer that had once missed a step was no source of pages for the rest of the pass. A long pass therefore ran out of sources, and then every peer sent every page.

| Change | Before; after, in the simulator: 9 nodes 30 ms apart, 25,000 rows in pages of 32 |
|---|---|
| A round has up to 32 open steps, and a peer answers that many requests of one node in a job | A copy takes 63.9 s; 2.3 s |
| A peer is late only until its next timely answer. Only an unanswered fetch excludes a source | With 1% of the answers delayed and two cuts, 4.3 rows arrive per row; 1.02 |
| A page's decision tests each set of reporters once, instead of once per row | Not measured |

With real processes on 16 Ice Lake cores, 30 ms between zones, 500 signatures/s and the files in tmpfs. The rows beyond the 24,000 keys named an unknown layout. Each row is one run, without LTO; the earlier code was not run:

| Nodes; rows; creations/s | A replacement is checked after | A node that was down for 5 s | Late signatures |
|---|---|---|---|
| 12; 10 million; 200 | 61 s | 10.5 s, of which 4.0 are its start and scan | 0 of 49,651 |
| 48; 2.5 million; 100 | Not after the run's 33 s. The throttle held it at 6 to 15 steps for 20 s | 7.3 s | 0 of 17,212 |

**At full size the rounds were slower than that.** In one run on 48 machines with a mean steal time of 14%, the replacements were checked after 127, 128, 170 and over 238 s. One restarted node took 21 s, and all 48 at once 73 to over 100 s.
The throttle is the likely cause, as in the second row; it was not recorded. A listing worked afterwards.

On idle cores, the copy is still bound by its round trips: 53,000 steps of 33 ms, 32 at a time, take 55 s. Its catalog thread used about half a core, so twice the steps would about halve it.

| Option | Verdict |
|---|---|
| Concurrent steps in every urgent pass | Not built. After a zone returns, all nodes of the cell make one, so each would get 47 times the requests. Nothing waits for those passes |
| A fixed number of open steps | Not built. It overruns a slow link, and the rounds after a restart of all nodes already take cores from signing. A window of rows and the throttle bound it |
| Only the rows that are placed on the node, first | Not built; see the options above |

**Argument (K3).** A step still decides only from the answers to its own request, which goes out at one instant on the existing links. Nothing in that depends on other steps.
The planned and open steps cover disjoint sets of keys. A step that succeeds decides its keys or hands them to further steps, and one that fails replaces every planned and open step within its prefix by a summary of that prefix.
So each key is always decided or covered. The round ends only when no step is planned or open and every decision's job has returned. A pass that is abandoned forgets its jobs too.
