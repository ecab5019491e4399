# The audit quota stopped the only client although archiving worked

**Found by** a model tester. On a volume of 277 MiB with a working archive command, the client got `unavailable` after 13,800 signatures.

**Cause.** The quota counted the open file. Only a rotation lets the command archive it, and the refusal prevented that rotation.

**Fix.** No quota applies while the archive command keeps up. There is no cost.

**Test.** `quota_applies_only_while_no_archive_command_keeps_up`.
