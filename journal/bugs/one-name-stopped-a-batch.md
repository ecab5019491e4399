# One name stopped a whole `sign --batch`

**Found by** a model tester (`clients/2`).

**Cause.** The lookup of the names returned its first error.

**Fix.** A failed lookup is the error of its rows. `--prepare` still fails as a whole, since its output has no place for errors.

**Test.** `unknown_name_fails_only_its_rows_of_a_batch`.
