# A rotation deleted an undelivered freeze from the cluster file

**Found by** a model tester. An offline freeze waited in a file while others rotated the operators. `cluster sync` exited with 0, and no
copy of the freeze remained.

**Cause.** The file was rewritten with only the valid changes. Any command or SDK that merges the rotation does that, so a check in
`cluster sync` alone would have come too late.

**Fix.** The file keeps them in the field `omitted_changes` until they are adopted or lifted. Earlier releases ignore that field.
`cluster sync` describes each one that no node enforces and exits with 1, and other submissions warn.

**Test.** `effects::undelivered_freeze_that_a_rotation_omits_is_kept_and_reported`.
