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

That attempt was reverted, because it saved 15 MB on a node of the largest cluster then planned, and cost both rebuild targets.

## Choice: a plain struct for settled entries

With a million shares per node and a limit of 1.5 GB, 1.4 KB per share left no room for a load. `PackedEntry` holds an entry with one settled version as one
struct of the record, the certificate and the share: 848 bytes instead of 1,152. Every other entry stays as it was. There is no encoding, so scans borrow the record in place.

One run each, with a million shares ([method](large-stores.md#without-a-load)):

| | Six allocations | Packed, but unpacked for each event | Events carry the packed entry; `RecordMap` |
|---|---|---|---|
| RSS after a start, MiB | 1,341 | 1,083 | 1,081 |
| After a rebuild | 1,496 | 1,343 | 1,175 |
| The requester's event loop, µs per share | 8.9 | 13.0 | 4.5 |

I expected an unpacking without serde to cost 0.3 µs, and so to be negligible. The middle column shows otherwise: the event loop freed the six allocations
of another thread, and the sweep unpacked every key again. The gain came only when the keyring, the events, the sweep and the reports all read the packed form.

Not built: the record repeats its key ID, public key, layout and seed (109 bytes), the incarnations of a certificate could be indexes (70), and the storage thread has
two indexes with the same keys (48). A share takes 1.1 KB, so **the target of 1 KB is still missed**.

## Memory after long signing

With 6,250 shares per node, steady signing levels off at 67 MB, within the target of 64 MB plus the VOLE pools' bound of 19 MB. But each
overload raised it, to 149 MB at most, and it stayed there. Whether glibc or the
capacity of queues holds that memory is not known. `malloc_trim` cannot release locked pages inside the heap, so it was not tried.
