# The SDK closed a connection that was delivering a page

**Found by.** A model tester, with the released programs.

**How it showed.** At 10 Mbit/s, `key list` downloaded 73 MB over 339 connections in 60 s and printed no key.

**Cause.** Only a complete response counted as an answer. The answer to a probe waited behind the page, so the probe opened a second connection and closed the first.

**Fix.** A part of an incomplete response answers a probe. A replaced connection closes only after 1 s without such a part, and after its request bodies have had 10 µs per byte. Complete small responses do not extend that time, so a dead connection with only signatures in flight closes as early as before.

**Test.** `page_on_a_slow_link_is_not_interrupted`. No test covers the allowance for uploads.
