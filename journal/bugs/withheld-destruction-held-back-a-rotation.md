# A withheld destruction held back a rotation, and a rotation destroyed a key silently

**Found** by a model tester on real nodes. Both were regressions of [the rule for lost changes](../lost-changes.md).

1. A restore of all disks lost a destruction, a rotation and a revocation. `cluster sync` withheld all three. The revoked client signed, and the new operators could neither revoke, disable, cancel nor discard.
   A lost replacement with `--accept-key-loss` did the same, and the nodes refused its repetition by the new operators.
2. A restore lost a destruction and a rotation, and the key was then enabled. An older file delivered the outranked destruction. The newest file delivered the rotation, with exit code 0, and the key was `destroyed`.

**Cause.** The rule took withholding for the safe side, although a rotation is a revocation that needs its entry. And it examined only the destructions of a delivery, although a rotation can omit a cancellation.
The model test exempted rotations from the first property, and checked the erasure instead of the status for the second.

**Fix.** The first fix delivered a rotation with its destructions, and [erased cancelled keys](lost-rotation-erased-a-cancelled-key.md). Now the rotation is withheld in both cases, and the error names the key and the way out: `key destroy` by the new operators, and then `key enable`.
A quorum of the new operators delivers a stored replacement by repeating `node approve --accept-key-loss`.

**Open.** `cluster sync` alone still withholds a rotation behind a destruction or such a replacement, and names the revocations. Delivering those unasked lost keys, which is worse.

**Tests.** `lost_changes_match_the_model_in_any_order`, `new_operators_repeat_and_cancel_a_lost_destruction_that_precedes_their_rotation`, `lost_rotation_that_omits_a_cancellation_names_the_key`, `new_operators_repeat_a_lost_replacement_that_precedes_their_rotation`.
