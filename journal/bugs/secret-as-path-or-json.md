# Some errors still printed a misplaced private key

**Found by.** A model tester of the first fix.

**How it showed.** A key given as a client, as the path of a proposal, a batch or a report, or as the content of a JSON file, was printed whole.

**Cause.** The first fix covered the inputs that take keys, one parser at a time.

**Fix.** The one place that prints errors now redacts each error that a missing file or a JSON parser caused. The lookup of a client redacts the value that it did not find.

**Test.** `private_key_as_a_path_a_client_or_json_is_not_printed`.
