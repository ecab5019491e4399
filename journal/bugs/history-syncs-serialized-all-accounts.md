# All accounts waited for each other's history syncs

**Found by** a model tester, as a regression of [contested nonces](contested-nonce-was-blocked-or-acknowledged.md). 40 accounts made 192 and 230 payments/s, against 488 and 562 at 0.2.0-alpha.4.
With a lock on the file, 6 calls failed after 20 to 60 s although `--timeout` was 10 s.

**Cause.** One mutex covered every read, write and sync, each payment synced twice, and no wait had a timeout.

**Fix.** Waiting writes share a commit. Reads have their own connection. The [mark of a reported hash](unsent-response-counted-as-reported.md) has no sync, and no call waits for it.
The write before a send fails at `--timeout`, and then nothing is sent. That sync stays, since a power loss would otherwise free the nonce.

**Measured.** Payments/s of 40 accounts with 20 payments each, in 3 alternating runs on 4 cores of a busy machine:

| Build | Runs |
|---|---|
| 0.2.0-alpha.4, release profile, without a file | 1,121, 700, 825 |
| Before, dev profile | 497, 392, 291 |
| After, dev profile | 668, 794, 586 |

**Test.** `test_concurrent_payments_share_their_syncs` and `test_stalled_sync_fails_a_payment_within_the_timeout`.
