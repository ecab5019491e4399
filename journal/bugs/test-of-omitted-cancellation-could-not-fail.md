# The test of an omitted cancellation could no longer fail

**Found by** `mutations/run`: `erase-despite-omitted-cancellation` survived.

**Cause.** The test restarted the 3 holders that had missed the cancellation. By reading: a starting node now fetches its peers'
omitted changes, so those holders kept their shares without the rule under test. The rule itself was intact.

**Fix.** `serving_holders_that_missed_an_omitted_cancellation_erase_nothing` uses a partition instead, and kills the mutation. The first test stays.
