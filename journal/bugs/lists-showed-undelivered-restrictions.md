# Lists showed restrictions that no node had

A model tester saw a client as revoked and a namespace as co-signed after `--offline`, while that client signed alone.

**Cause.** The lists printed the union of the file and the nodes' states.

**Fix.** They print the nodes' state, name the changes that only the file has, and exit with 4.

**Test.** `list_shows_no_restriction_that_only_the_file_has`.
