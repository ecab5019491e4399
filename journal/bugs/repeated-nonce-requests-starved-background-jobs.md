# Repeated requests for nonces starved a slow node's background jobs

**Found by** the simulator. A drained node whose jobs took 5 s kept its moved shares for over 2 minutes, so `layout retire` waited.

**Cause.** Each idle peer repeated its late request for 4 nonces after every timeout. The node queued a job with signing priority for each repetition, up to 256 per pool, so it never verified the certificates in the holders' answers.

**Wrong guess.** That the task had closed before the verification ended. A trace showed that no verification ever ran.

**Fix.** A signer ignores the request of an idle pool while it generates nonces for that pool. Such a request has no demand behind it; one that a signature causes asks for at least 8.

**Test.** `former_holder_erases_its_share_with_jobs_of_5_s` was the expected failure.
