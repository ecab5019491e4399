# No peer logged the checkpoint of the last signatures before a restart

**Found by** a model tester.

**Symptom.** After a restore of 3 logs, 20 of 20 rows were missing, and `audit query` exited with 0.

**Cause.** The final checkpoint follows the closing of the links, and the next process announced none until it signed.

**Fix.** A process that continues a log announces its first checkpoint. A peer without a link gets the latest checkpoint once it has one.

**Tests.** `first_checkpoint_of_a_resumed_log_is_announced` and `peer_logs_a_checkpoint_that_preceded_its_link`.
