# Valid PSBTs were refused, or an own input stayed unsigned

**Found by** three model testers.

**Cause.** A P2WSH input's keys came only from its derivations. Every input needed UTXO data. The limit of 24 MiB applied to the base64 that the SDKs produce. Each input derived the child of every key again, so a sweep of 260 keys exceeded the limit of steps.

**Fix.** An account's key is also found in the witness script. A foreign input may lack UTXO data unless Taproot or a co-signer needs it; an input with an own derivation may not. The limit applies to the decoded bytes. Children are cached by origin.

**Test.** The four tests of PSBTs in `tests/withdrawals/test_ordinary_input.py`.
