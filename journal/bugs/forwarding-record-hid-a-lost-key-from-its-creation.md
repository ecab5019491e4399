# A forwarding record kept the creation request of a lost key retryable

**Found by** a model tester. After 3 lost disks and an added node, 22 to 26 of 43 repeated creations got `version_conflict` for good.

**Cause.** A holder in the newest layout had only a forwarding record. It cannot know that the key is lost, so it tried to confirm the key, and the entry node passed on its retryable error.

**Fix.** Such a node declines, and the entry node asks the other holders.

**Cost.** If no holder in the newest layout has a share of an intact key, its creation request is retryable until the key has moved.

**Test.** `creation_request_of_a_lost_key_is_final_beside_a_forwarding_record`.
