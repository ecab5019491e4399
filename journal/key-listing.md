# Listing keys without a directory

## Problem

No node knows all keys. A listing must work at 10 million keys in 20 cells, while keys move and nodes are down, and must
never omit a key silently. These options were compared by counting; only the last was built, and it was tested in the
simulator but not timed at that size.

| Option | Why not |
|---|---|
| Global key ID order | Every page asks all 1,000 nodes |
| One node after another, each listing the keys for which it is the first holder | A node that is down or blank hides its keys, and a move makes a key appear twice or never |
| A replicated index | A second data set to repair |
| Order by (cell in a pinned layout, key ID) | Chosen: about 50 bounded scans per page, whatever the cluster's size |

## Details that were not obvious

- The first idea was to merge up to the lowest frontier of all scans. One faulty node could then shrink every page to one
  key. The page now ends at the highest frontier that all but 2 holders of any key have reached, which treats a short scan
  like silence.
- A key can move between the scan of its new holders and that of its old ones. Old holders therefore report their forwarding
  records too.
- With two active layouts it seemed that every cell must be asked. Under rendezvous hashing, a key never changes between two
  cells that are in both layouts, so only the same cell, and added or removed ones, can hold it.

## Certificates

The first version checked only each key ID against its descriptor, so a corrupt node could list a key that it had
generated alone, and the documentation told callers to fetch a listed key before using it. That broke P8 under default
settings.

| Option | Result |
|---|---|
| The entry node lists only keys that 3 holders report | Does not constrain the entry node itself |
| Each node signs its scan, and the client counts 3 holders per key | No signature check per key, but 3 corrupt nodes could search for a seed that makes them holders, where a certificate needs all 5. Not built |
| Each key carries its record and settle certificate | Chosen: the same proof and the same code as `get_key` |

The client rejects a page with one invalid key, so the entry node must drop forgeries, or one holder could fail every
listing. It verifies a certificate only if fewer than 3 of the key's holders reported it, which in a healthy cluster is
never. It does so before it applies `limit`, so forgeries do not shorten a page. A scan shrank from 1,024 to 320 keys,
since a key grew from about 170 to 750 bytes on the wire.

## Completeness

A corrupt entry node could omit keys, and so keep them out of the refresh after a stolen disk.

| Option | Result |
|---|---|
| Each node signs its scan | The client needs all 48 lists, and cannot tell an omitted key from a forged one that the entry node dropped. Not built |
| The client merges all scans itself | 48 requests and 5 copies of each key per page, in each SDK. Not built |
| The union of 3 entry nodes' pages, up to the lowest cursor | Chosen. It triples the nodes' work, and each certificate is still verified once |

The 3 nodes could hold a key together. In a cell with many keys they do, so one of them is correct. In a nearly empty cell the
threat model allows all 3 to be corrupt.

## Page size

The entry node merges a page's scans on its event loop, all at about the same time. These are 3 alternating runs of
`keymend bench --rate 2000` beside `keymend key list`, on 48 local nodes with 600,000 keys and a shared 32-core machine.
Without a listing, p99 was 10 to 12 ms.

| Limit | Signing p99 | Maximum | Keys listed per second |
|---|---|---|---|
| 320 keys per scan | 38 to 43 ms | 74 to 83 ms | 19,000 to 21,400 |
| Also about 768 per page: chosen | 26 to 30 ms | 45 to 62 ms | 16,400 to 18,400 |

Moving the validation of scans to background jobs should close more of the gap, and was not built.

## Python

Five signature checks per key dominate. One check took 138 µs with OpenSSL and 72 µs with libsodium. Both release the
interpreter lock, so threads seemed enough, but they made it slower.

| Verification | Time per key |
|---|---|
| 1 thread: the default | 620 to 730 µs |
| 4 threads | 950 to 1,100 µs |
| 8 threads | 1,120 to 1,250 µs |
| 16 processes, through `executor` | 230 µs; the calling process uses 150 µs of CPU, 45 of them for the JSON of 3 pages |

Skipping the certificates of keys that all 3 nodes list would remove the checks, but is weaker than V2 in a nearly empty
cell.

## Concurrent pages

One client listed 4,200 keys/s on 1,000 machines, because each page of 768 keys waited for the one before it. The target is 100,000.

Per key, a listing moves 15 reports between nodes and 3 JSON copies, about 5 KB, to the client, which verifies 5 signatures. So 100,000 keys/s
need 500 MB/s. They also need 5 client cores for the signatures alone with IFMA, and about 13 without.

| Option | Result |
|---|---|
| Longer pages | They delay signing: see above |
| One task per cell | Not built: no gain on one cell, and ordered output needs unbounded memory |
| Predict the start of each page from the width of the last, and request up to 24 at once: chosen | 100,000 keys on 48 local nodes took 1.8 to 2.1 s on Zen 3. The client used 270 µs per key, and its field arithmetic was the largest part of the profile |
| Only key IDs from 2 of the 3 entry nodes | Not built. It would save 60% of the client's bytes, but none of its signature checks |

A model review found that one corrupt node's short page made the predicted width tiny for good, if every later page reached the end of the cell.
Such a page now raises the width.

The gain has a cost. With the client on the nodes' machine, the p99 of 2,000 signatures/s beside a listing was 60 and 72 ms, against 9.4 and 9.8 ms with
sequential pages. The client's share of that and the nodes' were not separated. A window that follows the nodes' load should be tried next.

## Batches and binary pages

The client's 5 signature checks per key, and 3 copies of JSON, were most of its time. Both changes were timed only together.

| Change | Notes |
|---|---|
| One batch verification per page | Its terms are one per signature with 128 bits, and one per holder |
| Pages in postcard, on request | No hex, no field names, and no `xpub` to encode |

`benchmarks/list-keys` with 48 nodes and 120,000 keys, all on one 32-core EPYC without IFMA:

| Version | Keys per second | Client CPU per key | Nodes' CPU per key |
|---|---|---|---|
| Before: one run, since the other two hit the time limit first | 61,000 | 218 µs | 212 µs |
| After: 3 runs | 82,000 to 87,000 | 97 to 100 µs | 142 to 160 µs |

**The target of 100,000 is missed on that machine.** Each run includes the client's start and the growth of its window. The nodes' part is now the larger one: about 20 reports
per key by calculation, with the overlap of scans and ranges, and their profile is mostly reads of entries and copies. A client that merged the 48 scans itself would need 5, and is the next step. It was not built.

### Scans of packed entries

A profile showed the allocator and the unpacking of entries as the nodes' largest items. A scan unpacked each entry, with its share, into the cache of recent reads. It now copies only the record and the certificate, and prefetches its entries.

48 nodes with 120,000 Ed25519 keys and the client shared 16 Ice Lake cores with IFMA, without LTO. The versions alternated 3 times on one cluster, with 2 listings after each restart:

| Version | Seconds | Keys per second, median | Nodes' CPU per key, one profile each |
|---|---|---|---|
| Before | 1.58 to 2.03; the very first took 7.5, for an unknown reason | 67,000 | 250 µs, directly after the creations |
| After | 1.43 to 1.80 | 78,000 | 130 µs, after a restart |

The client used about 39 µs per key. At 170 µs in all, 16 cores allow 94,000 keys/s; the rest is the client's start and its waits for the oldest page. The remaining profile is flat: copies, cache misses on the entries, and the allocator.
The bound of this design is 15 reports of about 2 µs and the client's 39 µs. The nodes send about 20, since a scan does not know where the client's range ends.

On 48 separate machines 30 ms apart, the earlier version listed 49,000 keys/s of 10 million, with 1.5 cores of the client. Its 24 open pages then took about 330 ms each, by calculation. **The target is not shown to be met.**

### The batch equals single verifications

An export archives listed certificates, and a restore verifies them singly. So a batch must accept nothing that a single check rejects. The usual equation
`Σ z·R + Σ z·c·Y = (Σ z·s)·G` with random `z` does: a signer can add a point of order 2 to `R`, and half of all `z` remove it.

Let all `R` and `Y` be canonical encodings of points in the prime-order subgroup, and no `R` the identity. Each single equation is then one in a group of prime order, and a false one survives
128 random bits with a probability of 2^-128. So it remains to test that membership. A multiplication by the group order for each point would cost more than the single checks.

The batch instead multiplies the sums of 64 random subsets. If a point is outside the subgroup, the sums with and without it differ in their cosets, so each subset passes with a probability of at most 1/2.
The subsets come from the client's generator after the page has arrived, so a signer cannot search for them, and 2^-64 per attempt suffices. One random byte per point selects 8 subsets with one addition, through 256 buckets.

A batch that fails decides nothing: each certificate is then checked singly. So a key outside the subgroup, or a corrupt page, only costs time.
