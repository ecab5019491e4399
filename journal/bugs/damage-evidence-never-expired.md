# The evidence for erasing a damaged record never expired (V1, D1)

**Found by** a model review of [the previous fix](outdated-quorum-erased-damage.md), by reading. It reproduces in the simulator.

**Cause.** A process kept a round's result until it knew the key as unrecoverable. It never learns that if the lost holders stay down, or if the key has moved away. A record that was damaged days later was erased at once.

**Fix.** Only the latest round counts, for 6 s. The store then causes a new one. It asks about 2,048 keys a second, so each key about which it has asked adds 1 ms. Otherwise a large set-aside file would never be erased.

A second model review showed that a set-aside file kept each answer until its last key was replaced. After a pause of over 10 s between answers, the store now needs them all again
(`set_aside_file_needs_all_its_keys_again_after_a_pause`). A limit on the total time would keep the file for good on a slow link.

A model tester then suspended the node for 30 s, and it still unlinked the file: the store counted calls, and a suspended process makes none. It now reads the monotonic clock,
and also ignores the answer to a query from over 10 s ago (`set_aside_file_needs_all_its_keys_again_after_a_process_suspension`). That clock can omit a suspension of the whole host.

**Limit.** The holders can lose their disks just after their answers, or while the answers for a file's other keys keep arriving.

**Test.** `damage::earlier_quorum_expires_if_the_key_has_moved_or_its_lost_holders_are_down`.
