# A taken name or public key kept verified keys out of a restore

**Found by** a model tester.

| How it showed | Cause |
|---|---|
| One taken name refused the whole restore, and that key could never arrive | One check for all entries, and one possible seed per key |
| Two archived keys of one name reserved the seed against each other | No check within the plan |
| A key was skipped in silence, because the cluster had its public key with another chain code | Only the public key was compared |
| 7 of 16 keys failed as "destroyed", because a destroyed key had had their public key | `open` and `deal` matched the archive by public key, and the higher ID won |

**Fix.** An archived key has three forms in another cluster, each with its own seed: with its name, without one, and with a name that its descriptor generates. The plan
takes the form that the cluster knows, or else the first whose seed is free, and warns of the difference. `open` and `deal` select the archived key from which the entry follows.

The holders no longer refuse a *restore* because an unnamed key with that public key has a status (I3). That rule keeps a name from undoing a disabling by mistake.
A restored key arrives unable to sign, the plan gives it the other key's disabling and policies, and each custodian refuses a plan that drops those of its other forms.

An option for the nameless form was rejected: a taken name stays taken, so there is nothing to choose.

**Cost.** A restore can add a second key with one public key. A proposer can omit a name, which each custodian's `deal` prints.

**Tests.** `taken_name_or_public_key_keeps_no_archived_key_out`, `destroyed_key_with_the_same_public_key_does_not_hide_its_successor`.
