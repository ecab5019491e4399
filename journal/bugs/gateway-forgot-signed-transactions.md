# The gateway paid twice, replaced payments, and reported a paid one as denied

**Found by** model testers, on anvil. 40 regular restarts under 6 callers paid 6 withdrawals twice. A repetition after a co-signer's outage replaced an
acknowledged payment. After a lost response, the last answer to a paid withdrawal was the denial code, and no answer had its hash. With a pending count that lagged
by 200 ms, 9 of 10 concurrent sends failed. In an outage, the 20th concurrent send failed after 37 s with a timeout of 2 s.
A second tester showed that a caller's disconnect released its nonce, and that a node's error with its own `data` lost `data.transaction`, so a repetition paid twice.

**Cause.** The gateway kept nothing of a send. It read each nonce from the node, signed again on a repetition, handed out a nonce that it did not hold,
passed on the node's error codes, and dropped open sends at a signal.

**Fix.** Each account has a history of its signed transactions by nonce (`ethereum_rpc/history.rs`), which is written before the first transmission.

- The next nonce skips the history. A transaction with an unknown outcome, or one that the node has dropped, is sent again first. That alone [can leave a gap](payments-were-acknowledged-behind-a-gap.md).
- An error has a nonce only if the call is signed or waits for people. The object then has the call's ID and any signed bytes, so a repetition sends the same bytes, also to a new process.
- A transmission runs in its own task. A signal ends the calls that are not signed with -32002, and waits 3 s for the others.
- The node's errors become `node_refused`, `nonce_used` or `outcome_unknown`, after a lookup of the hash.
- The wait for the nonce lock ends when no holder has progressed for the timeout. A fixed bound would fail the end of a healthy batch of 1,000.

**Options.** Recognizing a repetition by its fields merges two equal withdrawals that wait for one approval. A history on disk would cover a kill, but needs a volume for each gateway,
and a killed gateway's caller still has no answer. Refusing every nonce in the history breaks fee increases and cancellations, so those two remain allowed.

**Cost.** A new process sends nothing for 3 s unless the caller gives the nonce, because it cannot know whether the count includes its predecessor's last send. A longer lag across a restart is not covered.
A send with a `chainId` makes one more call to the node. A replacement by a different payment needs `eth_sendRawTransaction`.

**Test.** `tests/withdrawals/test_gateway_sends.py`.
