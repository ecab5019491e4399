# `sign --digest` with `--cosigner-url` printed the parser's usage error

**Found by** a model tester.

**Cause.** The option required a group of five others, and the parser listed those without a reason.

**Fix.** The command says that a co-signer needs a whole transaction, and names `--prepare` for a digest. The exit code is still 2.

**Test.** `test_digest_with_a_cosigner_names_the_alternatives`.
