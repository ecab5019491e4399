# Invalid answers to a client had no tests

**Found by** a model review of the test suite. The tests of the pure Python SDK had covered forged BIP-340 and ECDSA answers,
malformed batch items and the avoidance of a faulty node, and were deleted with it. The check that a logged payload is canonical never had a test.

**Result.** The product was right in all four cases. The new tests are `tests::invalid_answers` in `keymend-client` and
`evidence::query_rejects_a_long_message_in_place_of_its_hash`. Each failed on a planted defect:

| Defect | Test |
|---|---|
| Any recovery ID is accepted | `never_returns_a_forged_secp256k1_signature` |
| An undecodable batch response ends the call | `batch_repeats_the_items_of_a_malformed_response` |
| No penalty after an invalid answer | `avoids_a_node_after_its_invalid_answer` |
| No check of the logged payload's form | `query_rejects_a_long_message_in_place_of_its_hash` |

`concurrent_reads_share_one_download_of_a_missed_change` first allowed 24 requests. That was wrong, because it also counted conditional
requests, whose number depends on timing. Raising the bound to 96 weakened it. It now also requires at most one full download per node,
which is stricter than the first bound.
