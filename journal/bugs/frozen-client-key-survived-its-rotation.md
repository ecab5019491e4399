# A frozen client key signed again after its rotation

**Found by** a model tester. `client rotate` was proposed, the key was frozen, and the proposal was submitted. After `unfreeze --all` the
stolen key had its overlap of 7 days. The same happened if an operator rotation had omitted the freeze.

**Cause.** Only the command that built the change looked for a freeze, and only among valid changes.

**Fix.** Approval and submission refuse a rotation that leaves permissions to a frozen key, and omitted freezes count. A freeze can also
follow the submission, so `unfreeze --all` refuses to revive a key that has an unfrozen successor. Every `unfreeze` names the client keys
that work again.

**Tests.** `effects::client_rotation_is_refused_if_its_old_key_was_frozen_since_the_proposal`,
`effects::unfreeze_of_all_revives_no_replaced_client_key` and `effects::commands_see_the_restrictions_that_a_rotation_omitted`.
