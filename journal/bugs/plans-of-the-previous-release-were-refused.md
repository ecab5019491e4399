# The commands refused the plans and dealings of 0.2.0-alpha.4

**Found by** a model tester. After the upgrade of the commands, an open import or restore could not be finished, enabled or closed without the old binary.

**Cause.** The reader had a list of two releases and its own version. Raising the version removed the previous release from it. Only the plans of 0.2.0-alpha.2 had a test.

**Fix.** It parses the release in the header, and accepts each from 0.2.0-alpha.2 to its own. The encoding has not changed since 0.2.0-alpha.3.

**Limit.** 0.2.0-alpha.4 still refuses the files that this release writes, and `open` rewrites a plan. So dealers and custodians need the new command too.

**Tests.** `plans_of_format_5_can_be_finished`, and `plan_of_every_fixture_loads`, which also covers later fixtures. It skips the plan of e7c2d36, which lacks a field of 0.2.0-alpha.3, and which 0.2.0-alpha.4 refuses too.
