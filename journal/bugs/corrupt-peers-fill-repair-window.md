# Four corrupt peers filled the repair window (R9)

**Found by** a model review of the [quotas](../repair-quotas.md).

Each peer's unconfirmed keys could use a quarter of the window. Four peers that suggested invented keys, and answered no query, used all of it. They also chose the lowest key IDs, so no other task started.

**Fix.** All peers together get half of the window and one more task, and take turns. The rest is for the keys that the node stores, that 3 holders list, or that have a certificate.

**Cost.** Among the unconfirmed keys of different peers, the turn decides, and not the number of live holders.

Test: `corrupt_peers::keys_that_four_peers_suggest_delay_no_other_task`.
