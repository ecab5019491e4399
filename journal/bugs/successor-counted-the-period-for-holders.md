# A successor without a share counted the waiting period for the holders

**Found by** a model tester. One holder was drained, and the key had not moved. That holder and 2 others missed the schedule, and signed after its period of 30 s.
Seven seconds later, `key destroy` had erased all 5 shares.

**Cause.** Three votes in any active layout were a certificate, and a holder with a certificate skipped its own count. Two holders and the successor voted. The 3 holders that could sign were not among them.

**Fix.**

1. A node takes a certificate only if it has counted the period itself, if the signers are holders of its highest settled version, or if it has no entry, write or damage (`is_waiting_period_counted`).
2. A node assembles a certificate only once each active layout has 3 holders that have voted or are removed.

**Argument.**

- A share is erased only under a certificate that its node has taken. By rule 1, that node or 3 holders of its version have counted. This holds whoever assembled the certificate.
- In the second case, at most 2 holders of that version have not counted, and they cannot sign. In the first case the node has not used its share for a period. If 3 holders have not counted, they keep their 3 shares, and a cancellation keeps the key.
- Rule 1 alone would let the 2 informed holders erase, and leave exactly 3 shares. Rule 2 keeps all 5, unless a corrupt node or one of 0.2.0-alpha.4 assembles the certificate.
- Both rules only withhold certificates, so nothing is erased that was kept before.
- Erasures still end. A final destruction already needs an answer of every holder in each active layout that is not removed. Each of those votes after its count, with or without a share, or passes on its certificate, which a node takes after its own count.

**Cost.** An erasure is up to one period later if any active layout has 3 holders that received the schedule late. A node that is restored to a version of other holders, and to a time before the schedule, keeps that share for one period.
A model review showed that this list was incomplete. One late holder, such as a replacement, keeps its share for up to a period if the destruction precedes the key's move, and that [blocks `layout retire`](erased-key-delays-a-retirement.md).
Added nodes also keep the shares of moves that meet the destruction, until their own count ends.

**Limit.** A blank replacement still takes a certificate of the newest layout from a corrupt node. It then repairs no share until the cancellation.

**Tests.** `erasure::successor_without_a_share_counts_the_period_for_no_holder` failed before the fix, with 0 of 5 shares left. Its second case injects the certificate.
`removed_holders_of_an_active_layout_delay_no_erasure` guards the exception in rule 2.
