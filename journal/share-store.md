# Share store: a slot file instead of redb

## Problem

The store must acknowledge a batch with one sync, make replaced shares unreadable within a short bound (V5), and confine
damage to one record. Creating 10,000 keys/s is 150,000 puts/s on a disk that 48 or more nodes share, because each of 5
holders writes a key 3 times. Values are read only at start, so a tree on disk serves no query.

All figures come from `examples/benchmark.rs` on a 32-core AMD EPYC virtual machine with ext4 (no journal) on a virtual
disk. The machine was shared. Variants ran alternately, 3 times each; the tables give the range.

## Options

**redb 5.0.1** with a 64 MiB cache and the same sealing. It is copy-on-write, so an old value stays in a free page until
a full compaction, which blocks writes and does not promise erasure. The commit is "Benchmark the share store on redb".

**A slot file.** Self-contained records in 512-byte blocks, an index in memory, and zeros over the previous record once
the new one is durable. The zeros share the next batch's sync. There is no compaction.

**An append-only log** was not built. To erase within a second it must either rewrite a segment for each replaced record
or zero records in place, and with the second it is a slot file that cannot reuse space. Rotating a data key has the
same cost, since every live record must be sealed again.

| Workload | Slot file | redb |
|---|---|---|
| Write 6,250 records | 24 to 31 ms | 157 to 169 ms |
| Write 50,000 records | 199 to 319 ms | 1,900 to 3,300 ms |
| Reopen 6,250, cold cache | 22 to 24 ms | 108 to 161 ms |
| Reopen 50,000, cold cache | 241 to 267 ms | 848 to 1,000 ms |
| Erase 100 of 6,250 (sync, or compaction) | 1.5 to 2.1 ms | 112 to 156 ms |
| Erase 100 of 50,000 | 2.3 to 3.0 ms | 912 to 1,000 ms |
| Creation, 1 store, puts/s | 64,000 to 94,000 | 12,000 to 16,000 |
| Creation, 48 stores, puts/s | 325,000 to 346,000 | 31,000 to 33,000 |
| Creation, 400 stores, puts/s | 173,000 to 199,000 | 50,000 to 58,000 |
| File size at 50,000 | 52 MB | 74 MB |

The slot file's creation figures include erasure; redb's do not. redb was not run at 1 million records. The slot file
won every row, so it is the store.

## Allocation

The first version allocated each record by best fit. I expected the holes to be adjacent, since a creation replaces its
records within milliseconds. That was wrong: 48 stores reached only half of the required rate, and the disk's counters
showed 9 write requests per batch. Long-lived records had settled between the short-lived ones.

The limit of this disk, from 48 threads that only overwrite and sync, was 12,900 to 15,900 syncs/s for one 48 KiB range
and 9,000 to 10,000 for four 12 KiB ranges. At 24 puts per batch, the first is 310,000 to 380,000 puts/s.

| Variant, 48 stores | Puts/s | Requests per batch |
|---|---|---|
| Best fit per record (commit "Test the store under crashes, corruption and full disks") | 64,000 to 71,000 | 8.9 |
| One run per batch, by itself | 82,000 to 90,000 | 7.8 |
| Ordering by value length, by itself (second series) | 81,000 to 90,000 | 8.4 |
| Both | 246,000 to 263,000 | 3.5 |
| Both (second series) | 325,000 to 346,000 | 3.4 |
| Both, and growing the file instead of using runs under 32 KiB, up to 25% free | 235,000 to 266,000 | 3.6 |
| Both, and growing instead of using runs under 8 KiB, up to 12% free | 194,000 to 247,000 | 3.5 |

Neither change does much alone. Ordering puts records with the same lifetime next to each other, and a run keeps them
there. Extra free space gained nothing and was dropped. The gain depends on the 3 writes of a key having different
lengths, as they do in the benchmark; with equal lengths, expect the row for one run per batch.

## Large batches

A rebuild of 100,000 shares writes 100 MB. A C program that only writes and syncs that much took at best 100 ms, with 42 ms
of CPU. A temporary test passed real key entries, in key order, to the storage thread's `write_entries`. It ran without the node's
zeroing allocator. The times are in ms, from alternating runs on an otherwise idle machine.

| Variant | Batches of 512 | 2,048 | 4,096 |
|---|---|---|---|
| 04cd142 (4 runs) | 425 to 495 | 376 to 405 | 373 to 427 |
| Base: a sorted batch instead of a hash map, written in chunks of 256 KiB | | 321 to 374 | |
| Base, and `fallocate` of what the batch needs instead of 1 MiB of zeros | | 279 to 290 | |
| Base, and writeback started after each chunk | | 299 to 374 | |
| Base, and one encoding buffer instead of 2 KiB zeroed per entry | | 288 to 341 | |
| All (chosen) | 308 to 345 | 247 to 267 | 240 to 256 |
| Second series, 04cd142 (3 runs) | 391 to 447 | 385 to 445 | 395 to 420 |
| Second series, all | 321, 376, 398 | 254, 268, 409 | 239, 271, 378 |

The thread is now busy, not waiting, for 95% of that time. No single cost dominates: the B-trees, a key derivation per record
and the page cache. Sealing on the worker threads and `O_DIRECT` (11 ms of CPU in the C program) were not built. Memory did
not change: 110 bytes per record in the store, and the storage thread's own map.

**A wrong guess.** I also wrote the zeros of a small growth with one call instead of 16. The creation benchmark then dirtied
16 KB per put instead of 6.8 KB, and 48 stores lost 9%, presumably because the page cache used larger folios. The chunks of 64 KiB stay.

**Relocation stays.** Replacing one record dirties two pages, its old one and a new one, with or without its neighbours. So the
7.29 bytes written per byte in [store-damage.md](store-damage.md#torn-sectors) compare with about 5, not 2, at the device. Less
would mean erasing later (V5) or beside acknowledged records (R7). The neighbours are now read with one call per page, with no gain
that the creation benchmark could show.

## Other decisions

- **A key per record.** Counter nonces repeat after a restored backup. Random GCM nonces are limited to 2^32 per key,
  which is 16 days at 3,125 puts/s. Deriving the AES key from a 192-bit salt has neither problem.
- **Tombstones.** Zeroing a record in place looks like a sufficient delete. But the zeros over its predecessor may not
  be durable yet, and a power loss would then restore that older value.
- **Damaged records were erased at start, and an unreadable file after 10 minutes.** Counter mode decrypts everything but
  the damaged bytes, so keeping one keeps an old share readable. Both lost keys; see [store-damage.md](store-damage.md).
- **A failed sync is treated as lost.** Linux marks the pages clean, so the store writes its pending zeros again, the
  audit log writes its unsynced lines again, and a start reads from the device instead of the page cache.
- **A B-tree index**, at 87 bytes per record. A hash table would stall one batch to rehash a million entries.
- **Two passes at start**, so that the caller sees each key once. One pass would be faster, but the caller would have to
  undo superseded records.

## Tests

A simulated file injects a kill, a power loss with reordered and torn sectors, or `ENOSPC` at every operation of seeded
workloads, and flips a bit at every offset. To check the tests, 14 steps of the write, load, scrub and audit paths were
removed or inverted one at a time. Each change failed a test. Real power loss was not tested.
