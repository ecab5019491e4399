# The error for a malformed prepared batch repeated a possible secret

**Found by** CI: `private_key_as_a_path_a_client_or_json_is_not_printed` failed. No release has this bug.

**Cause.** The new check of a batch's expiry converted the JSON error to text. The command redacts by the error's type, so it no longer did.

**Fix.** `PreparedBatch::parse_json` returns the JSON error itself.

**Test.** The one above, unchanged.
