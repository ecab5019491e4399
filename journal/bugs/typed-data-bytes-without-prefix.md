# Typed data was signed with other bytes than the caller's library hashes

**Found by** a model tester: for the `bytes` value `"20270110"`, eth_account and viem recovered another address.

**Cause.** alloy decodes hex with or without `0x`. The other two read a string without it as UTF-8 text.

**Fix.** `bytes`, `bytesN` and `domain.salt` need the prefix, and so does the message of the gateway's `personal_sign` and `eth_sign`. alloy also parses a string for a `bool`, where JavaScript takes `"false"` as true, so that is refused too.

**Test.** `test_typed_value_that_libraries_read_differently_is_refused`.
