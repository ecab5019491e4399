# A node could not coordinate FROST after a copy of it had run

A model tester started a copy of a node's directory for 2 s. The original then failed 100 of 100 Ed25519 requests, with all 5 holders ready.

**Cause.** Each peer saw the boot IDs of the original, the copy and the original, and restarted its nonce IDs at 0 each time. The original saw no
change. It dropped every commitment below the last ID that it had used, as it must for a duplicated message.

**Fix.** The ID counter outlives the peer's process state. The nonces are erased as before, so S1 is unaffected. It costs nothing.

**Test.** `connectivity::original_coordinates_after_a_copy_has_run`. Its first version passed without the fix: the copy started right after the
load, so the first refill was large enough to overtake the last used ID.
