# Memory per share

## Problem

A share takes 1.3 to 1.4 KB, and the target is 1 KB. By calculation, with glibc's headers:

| Part | Bytes |
|---|---|
| Settle certificate | 448 |
| Record | 352 |
| Entry, its list of versions, the share and its secret | 256 |
| Three indexes: the keyring's, the store's, and the storage thread's copy for D2 | 250 to 300 |

The bound is about 550 bytes: 5 signatures (320), the commitments (99), the key ID, the share, the chain code and the claim. D2 needs all
of them in memory, since a node rewrites a changed file from there. So certificates cannot stay on the disk.

## Option built: one packed allocation

The commit "Keep each key entry in one packed allocation" keeps each entry as about 750 bytes that the keyring and the storage thread
share. A read unpacks it into a cache of 256 entries, so no caller changes. The next commit reverts it.

12 local nodes with 100,000 shares each, on a busy Zen 5 machine; `keymend local replace-node` without a signing load, 3 runs each:

| | Six allocations | Packed on the event loop | Packed in the range's job |
|---|---|---|---|
| Anonymous memory after a start, MB | 137 to 155 | 114 | 107 to 122 |
| The same after a rebuild | 164 to 167 | 143 to 145 | 133 to 139 |
| CPU per repaired share, µs | 58 to 60 | 85 to 102 | 76 to 79 |
| Of that, the requester's event loop | 6.6 to 6.7 | 18 to 26 | 9 to 14 |
| Whole command, s | 0.79 to 0.91 | 2.0 to 3.3 | 1.04 to 1.53 |

The first and the last column alternated. The middle one ran at twice the machine's load, and its worst run under `perf`.

I expected that one allocation would save the helpers more cache misses than unpacking costs. But their jobs rose from 17 to 22 µs per
share. A share is unpacked five times on its way: by 3 helpers, the requester's event loop and its storage thread. The
profile shows no single large item: decoding, `malloc` and `free` each have a few percent. In the middle column, the event loop also freed the jobs'
allocations, in their arenas.

## Choice

The entries stay unpacked, and **the target is missed**. Packing saves about 0.3 KB per share, or 15 MB on a node of the largest planned cluster. It
costs both rebuild targets, which matter more. It would pay on nodes with millions of shares. A fixed layout without serde would
probably halve its cost; that was not built.

## Memory after long signing

With 6,250 shares per node, steady signing levels off at 67 MB, within the target of 64 MB plus the VOLE pools' bound of 19 MB. But each
overload raised it, to 149 MB at most, and it stayed there ([performance.md](../docs/performance.md#memory-per-share)). Whether glibc or the
capacity of queues holds that memory is not known. `malloc_trim` cannot release locked pages inside the heap, so it was not tried.
