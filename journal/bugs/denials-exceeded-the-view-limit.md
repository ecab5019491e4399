# Many salvaged versions made live holders look unreachable (R6, P6)

**Found by** a model tester. Four holders each salvaged 24 different versions of a key. They named the fifth as unreachable, and stayed blocked after the key had 3 shares.

**Cause.** An answer was dropped if it denied more than 64 versions. It denies those that the query names, which are the versions of all holders together.

**Fix.** The receiver keeps the denials of the versions that it knows, and drops no answer for their number. The other two lists of an answer describe one entry, and keep their limit.

**Test.** `mixed_backups::key_converges_after_salvages_of_many_distinct_versions`.
