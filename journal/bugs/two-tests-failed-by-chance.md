# Two tests failed by chance

**Found by** a full `.ci/run` on an overloaded machine. Each failed once. Both causes are from reading, and neither failure was reproduced.

- `bad_keys_affect_only_themselves` refreshed 20 random keys while 3 of 12 nodes were stopped, and expected exit code 4. If every key had a stopped holder, none was refreshed, and the right code was 1.
  The file now also has 3 keys that were created on the running nodes, so the count is never 0.
- `one_key_opens_all_content_after_a_power_loss_at_any_sync` writes a share file and opens it in the test's process. A child that another test had forked closed its copy of the writable descriptor after the store
  had begun to watch the file, which counts as a foreign write. The test now waits for those copies through a file lock.

In a later run, `lose_new_key` read the status of a restarted node before it listened. Its poll now continues after such a failure.

## An offline command that takes over 5 s

`every_further_restriction_outdates_a_proposed_grant` failed once at a load average of several hundred, in a build without optimization: `key disable --offline` exited with 1.
By reading, the client of an offline session still merges the reachable nodes' state every 5 s, so the command's check refused its own proposal. Nothing was changed or lost. This was not reproduced, and no fix was tried.
