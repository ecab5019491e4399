# `key list --status` accepted any text

A model tester found that a misspelled status, such as `lost`, listed no key and exited with 0.

**Cause.** The option used the decoder of responses, which maps the statuses of later releases to `Unknown`.

**Fix.** The option refuses them with exit code 2.

**Test.** `shows_the_status_and_no_address_of_a_key_that_cannot_sign`.
