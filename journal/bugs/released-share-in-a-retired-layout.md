# A released third share in a retired layout was never used (V1, V3)

**Found by** a model tester. After the loss of all share files, a node is restored with prepared creations, and releases them. Two others are restored with the settled version. Their layout was
retired, and 8 of 62 keys answered `key_not_found`.

**Cause.** A released share returns when its node sees the settle certificate. Holders in a retired layout list nothing to each other, and the other two suggest a key only if they count 3 shares.

**Fix.** A query that names a released version as settled makes the node ask the sender, and so verify the certificate.

**Test.** `mixed_backups::released_third_share_returns_in_a_retired_layout`.
