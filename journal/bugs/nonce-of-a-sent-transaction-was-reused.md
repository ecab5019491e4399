# The nonce of a sent transaction went to another payment

The resends from the file, the automatic cancellation and the rules for them [have been removed](gateway-sent-unrequested-transactions.md). The invariant in memory stays.

**Found by** model testers, in three orders. Each time, a late delivery or a higher fee replaced an acknowledged payment.

1. A has an unknown outcome, the gateway restarts, and A's fee increase is refused.
2. While A's send waits, one fee increase has an unknown outcome and a second is refused. Then A is refused.
3. The gateway restarts, and the node's pending count lags for over 3 s.

Two more answers were wrong: the repetition of a rate-limited cancellation got `nonce_taken`, and a transaction that the node answers with -32603 for good blocked its account.

**Cause.** The history had one transaction per nonce and one predecessor, and lived in memory. Four flags (`is_new`, `is_retransmitted`, `replaced` and a token of the process)
each approximated whether another transmission could still arrive.

**Fix.** One invariant replaces them: a nonce is free only if the node has refused every transmission of every transaction with it.
The history counts the transmissions of each transaction, from before their start, and a refusal subtracts one. It is synced to a SQLite file before each first transmission and before each answer.

- A `repetition` from another history is entered as one transmission, also if the caller has changed its fee.
- A cancellation's ID derives from that of the cancelled call, so its repetition cancels that call and no later owner of the nonce.
- A payment that no node has ever accepted, and whose resends have failed for `--timeout`, is cancelled by the gateway. The nonce stays with these two, so either can be mined.

**Options.**

| Option | Why not |
|---|---|
| Ask the node instead of a file | No node can report a transmission that is still on its way, and `txpool_content` lags with the count |
| Keep the nonce of a refused transaction too | One payment without funds would stop the account |
| Free a blocked nonce after some attempts | A late delivery then replaces an acknowledged payment |
| Require the file | 0.2.0-alpha.4 promised to store nothing, so gateways run on read-only file systems. Those get a warning |
| Write only the answered payments | A kill during a send would free its nonce |

**What the file broke in the design, before it was built.** A killed call's payment is now resent, so a caller that has looked for it in vain and calls again would pay twice. That call gets `nonce_used`, once.
A file can also outlive a development chain, or come from a fork with the real chain's ID and genesis block. So another genesis block deletes the history, and another node address stops its resends.

**Cost.** Two syncs for each payment, which the accounts of a gateway make in turn; not timed. One more call to the node for each account and start. An automatic cancellation costs 21,000 gas.

**Open.** A gateway that starts without its file knows only what repetitions tell it: `test_restart_without_the_history_reuses_no_nonce` is expected to fail.
An account stays blocked if the co-signers refuse the cancellation, or if the blocking payment was once accepted.

**Test.** `tests/withdrawals/test_nonce_model.py` draws payments, repetitions, fee increases, cancellations, refusals, late deliveries and kills, also inside an open send.
`test_gateway_sends.py` has each order above, and each case of the file.
