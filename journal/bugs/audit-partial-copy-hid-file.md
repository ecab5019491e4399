# A partial copy of an audit file hid the complete one

**Found by** a model tester.

**Symptom.** A live directory is copied twice to one destination, and a file is closed in between. `audit verify` reported tampering, and
`audit query` lacked about 120 of 600 signatures.

**Cause.** Readers preferred the plain form.

**Fix.** They read the compressed form if it starts with the plain one, and report two different forms. Always preferring it would let a
truncated copy of the `.zst` file hide a complete plain one.

**Test.** `partial_plain_form_neither_hides_nor_replaces_the_compressed_one`.
