# `import deal` printed a private key in an error

A model tester commented out a WIF key with `#`, and gave an xprv file labels in its first column. Both errors quoted the whole key.

**Cause.** `parse_table` assumed that the first column and the header row are public.

**Fix.** A line is named by its number. Every other quoted value passes `redact_secrets`, which replaces each run of 32 or more hex, Base58 or Base64 characters by its length:
in `ParseError`, `quote_value`, each column's parser and the argument parser. A test with planted keys showed that `sign --batch`, `--keys-from` and `key show` had the same mistake.

**Cost.** An error no longer repeats a mistyped public key, digest or key ID; it gives its length.

Test: `input::secrets::errors_about_tables_quote_no_key`.
