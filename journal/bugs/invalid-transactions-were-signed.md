# Invalid transactions were signed, or their error named no cause

**Found by** model testers, as leads.

| Input | Effect and cause | Fix | Test |
|---|---|---|---|
| Python: an integer above 2^53, or bytes, in a `string` of typed data | Its JSON form is a string, so that text was signed. eth_account hashes other bytes | The SDK refuses it and names the field | `test_typed_string_takes_no_other_python_value` |
| `maxPriorityFeePerGas` above `maxFeePerGas` | Nothing compared them, so a transaction that no chain accepts was signed and counted | The JSON form is refused | `test_priority_fee_above_the_maximum_is_refused` |
| An empty or truncated PSBT | The library's error was "IO error" | The error has the length | `test_truncated_psbt_names_its_length` |

**Leads that were read and left.**

| Lead | Why |
|---|---|
| The gateway answers a notification, and gives a batch's nonces in any order | The answer has a payment's hash, and JSON-RPC promises no order |
| A segwit version 0 input with `sighash_type` 0 is signed with `ALL` | That signature covers the whole transaction |
| web3.py's `sign_transaction` expects geth's object | viem and ethers expect hex, and a call does not name its library |
| Recursive types, field names with a space, and JSON integers above 2^64 | Each is refused with an error, by a limit of the decoding libraries |
| A co-signer with a wrong clock answers `invalid_request` | The message has both times, and a repetition would fail too |
| An open `sqlite3` reader makes the ledger's log grow | SQLite must keep that reader's snapshot |
