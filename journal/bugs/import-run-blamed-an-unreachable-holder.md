# `import run` said that an unreachable holder had no import key

**Found by** a model tester, who cut only the operator's connections to one node's API. 1,428 of 3,000 keys failed with "has no import key", which suggests new dealings. A repetition would have sufficed.

**Cause.** The run discarded the errors of the nodes that had sent no import key.

**Fix.** Such a key's failure quotes the node's error. The warning says that new dealings are needed only after a restart.

**Limit.** Those keys still fail in that run, since [the command cannot tell that holder from a dead one](holder-restart-caused-an-import-retry-storm.md).

**Test.** `run_stops_sending_the_keys_of_a_holder_that_stays_down`.
