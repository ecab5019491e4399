# An unreadable ring or closed file stopped signing for good

**Found by** two model reviews.

**Symptom.** A node that could not read `.ring`, or rewrite a closed file, had `audit_unavailable` after every start.

**Cause.** Both steps precede the first append, and were repeated without end.

**Fix.** A start reads the ring block by block, logs the intact records, and renames the file. Each later start reads it again, and `audit query` reports it, so no event is given up silently.
A closed file whose rewrite fails is compressed, which makes a durable copy in other blocks. One that cannot be read is skipped: the rewrite exists to save lines that only the cache has.

**Limits.** A start still fails while the volume takes neither write. The newest file has [its own fix](unreadable-newest-audit-file-stopped-signing.md).

**Tests.** `nodes_sign_after_a_start_with_unreadable_rings` and `closed_file_that_cannot_be_rewritten_does_not_prevent_a_start`.
