# A rewrite of the share file could store a value that no start loads

**Found by** a model review, and reproduced with the store's interface only. The version limit of a salvage keeps real entries below 64 KiB.

**Cause.** `write_batch` refused a value above `MAX_VALUE_LENGTH`, but `rewrite_file` did not. Such a record reads as damage.

**Fix.** Both make the same check, and a refused rewrite leaves the directory unchanged. There is no cost.

**Test.** `rewrite_with_an_oversized_value_keeps_the_share_file`.
