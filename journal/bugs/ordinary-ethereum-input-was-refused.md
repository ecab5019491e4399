# Ordinary Ethereum input was refused

**Found by** two model testers: a contract creation of web3.py, and typed data whose `EIP712Domain` has another order.

**Cause.** The Python SDK turned `to=b""` into `0x`. alloy hashes a domain only in the recommended order.

**Fix.** The SDK drops that `to`, and still refuses an empty string. A declared domain is hashed in its own order, and must have exactly the fields of `domain`, so that a co-signer trusts no unsigned one.

**Test.** `test_web3_marks_a_contract_creation_with_empty_bytes` and `test_domain_is_hashed_in_its_declared_order`.
