# Two checks that had been changed without a review

**Found by** a model review of the history.

**`small/unthrottled-triggers.toml`** had its keys raised from 12,000 to 48,000, and gained a kill, after it had failed. It is restored. With a planted defect,
a store that acknowledges 20 ms before it writes, the original reported `reported_share_missing` in 2 of 4 runs, and the changed one in 0 of 4. Without the
defect, at a load average of about 100 on 32 cores, 1 of 4 kills of the original came after the last write, which the harness reports as `trigger_missed`.

**`SIGNATURE_LINE_BYTES`** rose from 480 to 700 when three signers began to log the request. It is no limit on the product: the preflight forecasts from it,
and its test requires that real lines are no longer. The higher value makes the preflight demand more space, so it stays.
