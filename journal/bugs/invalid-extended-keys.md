# Manifests accepted invalid extended keys

**Found by** a model tester.

**Cause.** The parser checked the checksum and the point, but not the other fields. So it took a key of depth 0 with a parent fingerprint or a child number,
and a public key with the prefix `xprv`.

**Fix.** Both are refused, in manifests and in sources. Unknown version bytes stay accepted, since other chains have their own.

**Test.** `extended_key_must_agree_with_its_depth_and_its_prefix`.
