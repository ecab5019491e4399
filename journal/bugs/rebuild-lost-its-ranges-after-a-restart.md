# After a restart of all nodes, a zone's rebuild repaired each key by itself

**Found by** a model tester. The remaining 554,000 shares took about 125 s, after 12 s for the first 446,000.

**Cause.** The replacements load less than their helpers, and met first. Each declined to help the other. Without a count, the pass expected no key, waited 800 ms and ended.

**Fix.** A node without any helper keeps its pass until it has the majority of its cell (T3). It could repair nothing before.

**Test.** `pass_waits_for_helpers_that_start_after_the_replacements` had 0 of 49 shares from ranges.
