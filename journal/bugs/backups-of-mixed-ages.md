# Keys with 3 shares stayed blocked, or were lost, after restores of mixed ages (V1, V3, V7)

## Blocked for good

Two model testers restored 3 holders to version 1, while another had version 2 settled and version 3 existed. The holders dealt version 4 from version 1 without end,
and every listing failed. The holder of version 2 refused each plan as stale, because a plan proved its age only through its parent or its highest version.

A plan already named each holder's highest committed refresh. It now names each holder's settled version too, and a holder accepts that for its own.

**Argument (V7).** A holder must prepare nothing that was dealt before its settled version. A record's digest depends on the random polynomials of honest dealers, and the
dealing ID covers the plan. So the honest dealers of a plan with that digest dealt after that version was dealt, which is the proof that an unsettled refresh has always
accepted. A parent below the settled version was already admitted if the settled version was the plan's highest. The new version must still rank above the settled one,
and each dealer still needs a certified version above its own.

Tests: `mixed_backups::key_converges_from_backups_of_two_ages` and `key_converges_from_backups_that_replace_disks_during_a_refresh`.

## Lost by the recovery itself

The random simulation never restores more than 2 holders at once, so it missed this. A new test backs up 7 nodes before, during and after refreshes, moves and
retirements, and restores each node to a random age. With the fix above, 11 of 400 seeds still failed, and each had **lost its key**. A holder from the middle of a dealing
had versions 1 and 2. It received the settle certificate of version 2, which had 2 shares left, and erased one of the last 3 shares of version 1.

The reconciler now stores a settle certificate that would erase a share only if the same round shows 3 shares of that version, or of a higher settled one.
Until then the key is `blocked`, and a supersession can deal from the older version. 0 of 3,000 seeds fail.

**Argument (V1, R6).** The rule only postpones an erasure and a `recovered`. With at most 2 faulty holders, 3 have the settled version, so it ends when they answer.

**Cost.** A holder that missed a settle certificate keeps its old share until 2 other holders answer, instead of 1.

**The first fix checked at the sender**, and so missed the certificates that a read or a repeated request sends. The receiver now decides. It stores a peer's settle certificate
over a lower share only if this process has signed that version's settle claim, and otherwise starts the round above. That also only postpones an erasure. A refresh during which 3 holders
restart between their confirmation and the certificate now fails with a retryable error.

Tests: `mixed_backups::settle_certificate_without_three_shares_erases_no_older_version` and `key_with_three_shares_converges_from_backups_of_random_ages`.
Also `settle_certificate_from_a_peer_erases_no_older_version`.

## Lost by a timeout

Two restored holders had version 2 prepared, and the only other share, with the certificate, was on a holder that started 100 s later. They dropped theirs after 60 s.
A prepared share of any version now waits for its silent holders, like a creation. If the newest layout has other holders, it waits only while the key is `blocked`.
No safety rule depends on that timeout: V7 drops a prepared rival before each confirmation.

Test: `mixed_backups::prepared_shares_wait_for_the_holder_with_their_certificate`.
