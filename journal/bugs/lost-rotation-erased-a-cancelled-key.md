# A lost rotation erased a cancelled key

**Found** by a model tester on real nodes. It was a regression of [the fix for a withheld rotation](withheld-destruction-held-back-a-rotation.md), and was never released.

The operators destroyed a key while one holder was down, rotated, made a change that `cluster sync` withholds, and cancelled the destruction. All disks were then restored, and the newest file was synchronized.

1. Without a key of the new operators, the destruction arrived and its cancellation did not. The key was not named, and was erased.
2. With 3 holders of 0.2.0-alpha.4 and a slow link, the key was erased before the cancellation was committed.
3. An expired cancellation was withheld, and its destruction was delivered.
4. Any other command delivered such a destruction, with a warning and exit code 0.

**Cause.** A destruction that a rotation carries was exempt from [the rule for lost changes](../lost-changes.md), on the assumption that a cancellation would arrive within the holders' second period.
The list of keys to name counted an uncommitted cancellation as delivered. The model test had the same exemption.

**Fix.** The exemption and that list are deleted. Only `key destroy` of a key lets it become destroyed, also by a rotation that omits its cancellation.

**Open.** The rotation and its operators' changes wait until the new operators repeat `key destroy`, as the error says. So does a cancellation behind the destruction of another key; its key keeps its shares, [unless the restored disks have its destruction](undelivered-cancellation-was-not-reported.md).

**Tests.** `lost_changes_match_the_model_in_any_order`, `lost_rotation_delivers_no_destruction_without_its_cancellation`, `new_operators_repeat_and_cancel_a_lost_destruction_that_precedes_their_rotation`
and `lost_rotation_that_omits_a_cancellation_names_the_key` failed before the fix.
Expected failures: `lost_revocation_holds_behind_a_withheld_destruction_and_a_rotation`, `lost_cancellation_holds_behind_a_rotation_and_a_withheld_destruction`.
