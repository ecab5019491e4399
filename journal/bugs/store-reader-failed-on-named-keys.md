# The promise checker could not read a store with a named key

**Found by** a model tester.

**Cause.** `store_reader.py` did not know the attributes that follow the scheme of a named or imported key.

**Fix.** It skips them.

**Test.** `test_reads_named_and_imported_keys`.
