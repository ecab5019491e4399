# A send without fees never succeeded on a chain without EIP-1559

**Found by** a model tester, with `anvil --hardfork berlin`: each attempt got the retryable -32002.

**Cause.** `fill_request` assumed type 2, and took the missing `baseFeePerGas` for a malformed answer.

**Fix.** It fills `gasPrice` then. A request that demands type 2 gets a final error.

**Test.** `test_chain_without_a_base_fee_gets_a_gas_price`.
