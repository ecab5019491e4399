# Errors about settings printed keys and tokens

A model tester found a TLS key, a sealing key, a Vault token and a client key in the errors of `node run` and `key list`.

**Cause.** The errors of the PEM and TOML parsers quote their input, a failed command was printed with its arguments, and a path was printed although it was the key itself.

**Fix.** A PEM error is a fixed text. A TOML error has the line, the setting and what was expected. A command is named by its first word. A path that does not exist passes
`redact_secrets`. Planted secrets showed more cases, all fixed: `--help` with `KEYMEND_CLIENT_KEY` set, `KEYMEND_PASSPHRASE_FILE`, `--secret-file`, `sealing_key.credential`,
`node preflight`, and an operator's signing command with a PIN.

Tests: `input::secrets::errors_about_the_configuration_quote_no_secret` and `errors_quote_no_secret_given_instead_of_a_path_or_in_a_signing_command`.
