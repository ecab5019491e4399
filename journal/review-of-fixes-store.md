# A model review of the share store, the fencing guard and salvage

It covers D1, D2, T8 and V5 after [the new page allocation](store-damage.md) and [the guard](fencing-guard.md).

## What got through

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A salvaged backup replaced a damaged record of a newer version, which was erased when it became readable | Salvage sets a damaged file aside | `salvaged_share_does_not_erase_a_newer_one_that_is_damaged` |
| Any loaded record of a key, even an older one, let its quarantined record be erased | Compare sequence numbers | `erasure_of_damage_keeps_a_record_that_is_newer_than_the_loaded_one` |
| The scrub zeroed free blocks beside acknowledged records, which a torn sector then destroyed | Relocate those records first | `torn_erasure_of_a_free_block_damages_no_acknowledged_record` |
| In an unreadable page that partial write fails, and so did every later batch (on the simulated file) | The same, and slices end at page boundaries | `scrub_replaces_an_unreadable_page` |
| Another node's share file, moved over `shares`, was deleted within seconds | Keep files with a foreign header | `set_aside_file_of_another_sealing_key_is_kept` |
| An offline proposal had to accept key loss, which disabled the check at submission | Defer the check | `approval_that_leaves_fewer_than_three_shares_needs_a_signed_option` |

## What held

- On real nodes: 160 KiB of read errors at one start with 2 disks lost (3,000 of 3,000 keys), and a deleted share file on 3 running
  nodes (201 of 201).
- The guard refused the approval of 3 stopped nodes, the third of 3 consecutive `--fence-running`, and an approval right after
  2 holders were paused or killed.
- `cp -a`, `cp -al`, `tar --atime-preserve`, `chmod` and `chown` raised no alarm. `touch` raises one, and loses nothing.
- A salvage of a backup from a retired layout restored 17 obsolete shares, and the node dropped them within 25 s.
- 40,000 seeds of `random_faults_lose_no_acknowledged_value_and_restore_no_replaced_one`, with the exception below.

## What remains

- **A torn erasure can destroy a quarantined record in its page.** The seeded test found this, and now tears whole sectors only
  while nothing is quarantined. Deferring that erasure would keep a replaced share readable for as long as a sector stays bad.
- **A write, unlike a scrub, does not heal an unreadable page.** By reading: if a replacement is the first to touch one, its
  partial erasure fails every batch until a restart. The node reports `store_failing`.
- **The first write to a densely packed file of 0.1.0 can move all its records in one batch**, with all their values in memory.

## Memory

Resident memory of one of 5 nodes, in one run each. The current figures are from a debug build, and cover every change since 0.1.0.

| Build | 6,250 shares | Per further share, up to 50,000 | The same after a restart |
|---|---|---|---|
| 0.1.0 | 28 MiB | 1.29 KiB | 1.18 KiB |
| Before the review | 37 MiB | 1.82 KiB | 1.85 KiB |
| Loaded entries shared with the storage thread | 37 MiB | 1.75 KiB | 1.70 KiB |

By calculation, the storage thread's map and the index by position take about 0.1 KiB of that, and the holder counts 0.08 KiB.
The rest of the growth is unexplained.

## Second model review: torn erasures beside quarantined records

The seeded test now tears sectors unless a page is partly quarantined, and passes 10,000 seeds. Without that exclusion 31 fail, 28 of
them with a densely packed file of 0.1.0. The loss is one node's share. It loses a key only if that was the key's third share, was unreadable
at the start but not for good, and a power loss tears the one write to its page. An unreadable record cannot be copied first, and
deferring the erasure would keep an old share readable (V5), so this remained a documented limit, until the
[second round](store-damage.md#second-round) deferred it.
