# A batch without any signature reported partial success

**Found by.** A model tester, with the released programs.

**How it showed.** `sign --batch` exited with 4 when all rows failed. A prepared batch of one row printed JSON without the `result` of other batches.

**Cause.** Any failed row meant 4, and one row took the path of a single signature.

**Fix.** Without a signature, the exit code is 3 if a row can succeed later, and otherwise 1. One prepared row has `result` beside its earlier fields.

**Test.** `batches_have_one_format_and_true_exit_codes`.
