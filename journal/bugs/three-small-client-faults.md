# A missing warning, an open data directory and a refused derivation path

Model testers found all three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A refused signature left no warning with its request ID | `log_result` logged only retryable errors | It logs every failure, within the same rate limit | `test_refused_request_is_logged` |
| `node init` accepted a data directory of mode 755, which `node preflight` refuses | Only a directory that it created got mode 700 | It sets that mode after the initialization, when the directory is known to have only the node's files. It fails if it cannot | `init_never_replaces_the_sealing_key_of_a_directory_with_data` |
| `sign KEY_ID/m/0/7` failed with an error about namespaces | Only `--account` parsed that form | Both use one parser. A second path in `--derivation-path` is refused as ambiguous | `signs_and_verifies_in_every_scheme` |
