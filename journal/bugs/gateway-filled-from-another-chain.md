# The gateway signed for one chain with the nonce and fees of another

**Found by** a model tester: `eth_signTransaction` with `chainId` 1 returned the nonce 41 and the fees of the node's chain 31337.

**Cause.** `fill_request` asked for the node's chain ID only if the request had none.

**Fix.** It compares the two whenever the node supplies a field or receives the transaction. A complete transaction is still signed for any chain, without a call to the node.

**Test.** `test_node_completes_no_transaction_of_another_chain`.
