# Damage, changed files and torn sectors

## Problems

A model review of 0.1.0 found the first two on real nodes, and suspected the third.

1. With 2 disks lost, a third holder started once while 160 KiB of its 3.9 MB file returned `EIO`. It set the whole file
   aside and deleted it after 10 minutes: 3,000 keys were lost. The store assumed that peers can always repair it.
2. After `rm data/shares` on 3 running nodes the cluster was healthy and confirmed new keys, all lost at the next restart.
3. Records shared 4 KiB physical sectors with later writes. A model that destroys such a sector in a power loss lost an
   acknowledged record with the first seed, at the fifth operation.

## Damage (D1)

| Option | Verdict |
|---|---|
| Set the file aside at any damage, copy what is readable, and fall back to it at later starts | Every power loss can leave a torn record, so each would copy the file. One unrecoverable key would keep every old share readable. |
| Quarantine the damaged blocks in place | Chosen. Only those blocks outlive V5's bound. It also removed the limit of 256 failed reads and the 10-minute timer. |

With it, the node in the first case loads 2,856 of its 3,000 records, and the rest at its next start.

**A complete recovery does not prove that a block is replaceable.** If a storage outage hides a key on all its holders, nobody
lists it, and every recovery completes. So the store reads the blocks again before it erases them, and never overwrites one
that it cannot read. Such a block reveals nothing while it stays unreadable, so V5 holds in the meantime. The cost is that a bad
sector is never remapped by a write, and that tombstones accumulate until the disk is replaced.

**A record that returns must not beat a later write.** The next sequence number came from the readable records, so it could be
lower than a hidden one. A fixed jump fails when a second start also hides the records of the first. A counter in the header can
be unreadable itself, and a clock must not decide a share's safety. The file's length is always readable and never shrinks: after
damage, the first write grows the file, syncs, and continues from the block count times 2^32. On a full disk that write fails.

A returning record loses against any later write of its key, without a merge. A node writes a key that it lacks only after a repair
or a dealing, and either shows that 3 other holders have it. A salvage shows nothing of the kind, so it first sets a damaged file aside.

## Changed files (D2)

Comparing inodes misses `cp backup shares` and truncation, so the store also compares length and modification time. It checks
before each write and records the stamp after it, which leaves one system call as the blind window; the scrubber covers that. The
kernel gives all writes within a timer tick one time, so the store sets the time itself. The status change time was rejected,
because `chmod` and backup programs update it.

The storage thread keeps its own map of the durable entries, which shares records and shares with the node. Asking the event loop
for a snapshot would have failed every write in between. The changed file is set aside and not overwritten, since an operator may
have put the last copy of something there.

## Torn sectors

The figures are bytes per byte of record, for 6,250 records of 1 KiB in batches of 25, counted on the simulated file by
`rebuild_and_refresh_need_little_more_space_and_writes_than_their_records`. Writes include the zeros of growth and erasure.

| Variant | File size | Rebuild's writes | Writes to replace every record in random order |
|---|---|---|---|
| 0.1.0 | 1.09 | 2.09 | 2.00, but about 5 at the device (calculated), since each erasure dirties a page |
| One page per record (calculated, not built) | 4 | 8 | 8 |
| Free pages only, and neighbours move with a replaced record (chosen) | 1.27 | 2.27 | 7.29 |

The chosen variant keeps the format. Its worst case in space, one key per batch, equals a page per record. In a file of 0.1.0,
records cross page boundaries, so the first replacement can move all of them, once. It needs a second index, by position. Its
effect on speed was not measured; [a model review](review-of-fixes-store.md) counted its memory.

## Second round

Later model reviews and fault tests found five more faults. Each has a test that failed before its fix.

**A misread is not an `EIO`.** I had kept unreadable blocks, but erased those that failed authentication once the recovery was
complete. With one wrong bit per record on all 5 nodes, that erased 200 of 200 keys within 5 s. Quarantined blocks and set-aside
files are now one list with one test: the key in the plaintext header is recovered here, destroyed or moved away. The header is
unauthenticated, but bit errors do not turn one 40-byte key ID into another. The price is that damage to a header, and some torn
writes, stay until an operator erases them.

**Torn erasures beside damage.** The seeded test had stopped tearing pages that were partly quarantined, because seeds failed
there (257 is the first). The test was right. Such an erasure is now deferred, which keeps the replaced shares of one page
readable; losing a third share is worse. The same check covers a neighbour that turns out unreadable while it is relocated.

**"One system call is the blind window" was the wrong measure.** Under load the node spends much of its time in that call: with
writes delayed by 2 ms, a truncation went unnoticed and lost 933 of 1,000 keys. The stamps of the small files, of a rewritten share
file and of a new audit file had a wider window, from the rename to the end of the directory's sync.

| Option | Verdict |
|---|---|
| Expect the length | Used. Misses a truncation before a write that reaches the end of the file, and every overwrite |
| Read the last nonzero byte before such a write, before and after it | Used. With the length, it finds every truncation that removes data |
| inotify `IN_MODIFY` | Does not say who wrote, and merges events |
| inotify `IN_CLOSE_WRITE` | Used for `shares`: the node never closes that file, so each event is another writer |
| fanotify, which names the process | Not built: system call filters commonly refuse it |
| Verify the whole file after each batch | Not built: 100 MB per batch at 100,000 shares |

**An unmount looks like a deleted directory**, so the node wrote its shares beside its sealing key. It now compares the device of
the path's nearest existing ancestor with that of its locked directory.

**The length as a counter cost up to 1 MiB per start with damage.** It now costs one page. No counter inside the file survives a
start that can read nothing, and a second file can be missing from a backup, so I found no variant without growth.
[A later review](review-of-fixes-second.md) did.

## Zeros

A record that read as zeros at the start and again at its reuse was overwritten. We had rejected a pattern for free space, because it
wastes the zeros of existing files. That at most doubles a file, once.

| Option | Verdict |
|---|---|
| Read the space again before its reuse | Removed. It misses a lasting misread, and cost a read per allocation |
| A checksum of all current records in block 0, which proves the zeros free | Not built. It adds a write to each batch, and any power loss breaks it for good |
| Punch holes, and ask the file system | Not built. Each batch would change the file's metadata |
| Free blocks have a pattern, and zeros are never reused | Chosen. The counts of written bytes are unchanged |

No pattern helps against a read that returns a block's earlier content. The file then equals one in which that write never happened, in
which a store of bounded size must reuse the block.

A start that cannot use block 0 still adds one page, because the length is the only counter that it can read. That page is free space for
later records, so we left it.
