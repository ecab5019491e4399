# `key refresh --resume` skipped keys that were created meanwhile

**Found by** a model tester (`clients/10`). The command exited with 0, and 40 of 100 new keys were neither refreshed nor counted.

**Cause.** It listed only the keys after its cursor.

**Fix.** It continues at the cursor, and then lists from the start for the keys that it has not handled. That order lets a run that is often interrupted still advance.

**Cost.** A resumed run lists the keys again, and keeps an 8-byte tag of each.

**Test.** `interrupted_refresh_and_listing_continue_at_their_cursor`.
