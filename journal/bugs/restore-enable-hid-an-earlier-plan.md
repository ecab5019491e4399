# `restore enable` did not name the earlier plan that kept its keys disabled

**Found by** a model tester. A restore was proposed with 0.2.0-alpha.2 and repeated with a new plan after the upgrade.
The keys arrived, but `restore enable` exited with 1 and pointed to `unfreeze`, which cannot help.

**Cause.** A plan of 0.2.0-alpha.2 wrote the same record for its own hold and for an archived disabling. A new plan therefore
takes over neither, and the command did not report those keys.

**Fix.** The refusal stays, because only the earlier plan file tells the two cases apart. The command now names that restore,
its keys and the commands that enable them. The changelog says to keep the file.
The first message also advised `key enable`. A model tester showed that this can end a deliberate disabling, so that advice is gone.

**Test.** `new_plan_names_the_plan_of_format_3_that_keeps_its_key_disabled`, which also follows the advice.
