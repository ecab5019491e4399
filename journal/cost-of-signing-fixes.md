# What the fixes of signing and of the audit log cost

Three alternating runs on 32 virtual EPYC cores without AVX-512 IFMA, with no other program; the host had other tenants. "Before" is b1e4f9b. "After" is 46c12b5 with
c0d5940 and most of 9f36106. It waits for the write of an audit event before it releases a signature, but not yet for a sync. Each cell lists the runs in order.

| Scenario | | Late | Failed | Median, ms | Maximum, ms | CPU per signature, µs | Longest rebuild, s |
|---|---|---|---|---|---|---|---|
| `brief` | Before | 0; 0; 0 | 0 | 3.2; 3.4; 3.3 | 22; 21; 35 | 2,565; 2,606; 2,692 | 0.26; 0.27; 0.28 |
| | After | 0; 0; 0 | 0 | 8.0; 4.3; 4.5 | 115; 30; 37 | 3,384; 3,078; 3,011 | 0.29; 0.29; 0.27 |
| `hot-key` | Before | 0; 0; 0 | 0 | 26; 27; 24 | 147; 123; 136 | 1,836; 1,975; 1,616 | 0.20; 0.19; 0.18 |
| | After | 0; **4,980**; 0 | 0 | 33; 34; 32 | 146; 4,686; 134 | 2,066; 2,394; 2,137 | 0.21; 0.19; 0.21 |
| `zone-rebuild-burst` | Before | **11,186; 4,446; 593** | 0 | 47; 45; 44 | 4,261; 5,160; 2,122 | 4,508; 4,208; 3,743 | 10.2; 6.5; 3.4 |
| | After | **6,099; 11,265; 1,188** | 0; **66**; 0 | 48; 47; 44 | 3,202; 6,362; 736 | 4,653; 4,934; 3,990 | 7.9; 9.7; 4.3 |

The median CPU per signature rose by 18%, 16% and 11%. The audit write is the likely cause, but no change was measured alone.

`zone-rebuild-burst` fails with both commits on this processor. It was not profiled, and fa02c90 remains untested.
[A later fix](bug-late-point-suspended-five-holders.md) addresses a possible cause of the failed `hot-key` run.
