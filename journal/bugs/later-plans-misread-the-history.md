# A later restore plan misread the history of the new cluster

**Found by** a model tester. The tests are in `restore_plans`.

| Effect | Cause | Fix |
|---|---|---|
| Keys that 0.2.0-alpha.2 had restored got no archived disabling | Its holds look like disablings that the operators ended | A restore's disabling counts only with the new step of 999,000 |
| A second loss brought back an ended disabling and policy | Only intact keys were compared with the history | `RestrictionHistory` serves both kinds |
| A replaced co-signer stayed in force | Any earlier policy record, even the first plan's, counted as a decision | Policies are compared, and [both apply](later-plans-guessed-the-newer-policy.md) if they differ |
| A destroyed key that the first plan had yet to deliver signed | Only listed keys counted as arrived | Keys with a hold count too. A plan under a freeze has no holds, so until it expires, later plans disable the IDs that the destroyed keys would get |
| A key that lost its name under a freeze got another ID after a loss | No hold named the first ID | It gets the record `enabled`, which changes nothing |
| After a failed listing, a key escaped the disabling of its duplicate | The silence of that key's holders counted as absence | The keys are omitted by name, with exit 4 |

Replacing any differing policy lost: a plan from an older copy would bring back the older co-signer.

**Cost.** A disabling that 0.2.0-alpha.2 carried over, and that the operators ended, is repeated once.

**Limits.** Under a freeze, one change records at most 1,000 renamed and 1,000 destroyed keys, and warns if there are more.

**Tests.** `hold_of_the_previous_release_is_no_restriction_that_the_operators_ended` and the tests after it.
