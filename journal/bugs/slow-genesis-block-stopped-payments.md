# A slow genesis block stopped all payments

**Found by** a model tester, as a regression of [the rows' genesis hash](chain-resets-blocked-the-account.md).
The node answered the request for block 0 after 12 s, and the caller's timeout was 10 s. Each payment timed out.

**Cause.** The request ran inside the call, with a timeout of 30 s. A disconnect cancelled it, so the next call began again.

**Fix.** Its timeout is 3 s. The hash is then unknown for that account and process, so all rows with the chain's ID apply, as after any other failure.

**Test.** `test_slow_genesis_block_stops_no_payment`.
