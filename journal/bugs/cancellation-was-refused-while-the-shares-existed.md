# A cancellation was refused while the shares existed

**Found by** a model tester. `key destroy` was committed while one holder was down, so nothing was erased. `key enable` and `key disable` failed with "is destroyed",
and the holder's return erased all 5 shares. The test of the fix showed the opposite too: `key enable` of an erased key exited with 0 once an outdated file had changed its status.

**Cause.** The CLI decided from the cluster state and the clock, which do not show whether the holders have erased anything.

**Fix.** `session/cancellation.rs` asks the holders.

- Before the submission, it refuses if 3 holders in each layout have no share, or if the command is offline. Silent holders cause no refusal, since their return would start the erasure.
- After the delivery, it succeeds only if 3 holders that have stored the cancellation confirm their shares. That applies to every later `key enable` of the key too, so a repetition cannot turn an unknown outcome into a success.
- For a key that has had a destruction, a node answers `present` only with a settled share and no write in flight. A suspended share counts, and a forwarding record does not.

**Argument.** The cancellation has the next sequence number, so it wins on every node, and no rule for erasures changes. A node that has it starts no erasure. One that it started earlier
is a write in flight or has ended, and neither gives `present`. So each of the 3 answers is for a share that stays. A holder without the cancellation can erase for another 5 s, so it is not asked.
The first check prevents no loss; it keeps an erased key's status, and with that the refusal to restore it.

**Limits.** Up to 2 corrupt holders can claim a share. A holder of 0.2.0-alpha.4 also answers `present` for a forwarding record or during its erasing write, and `absent` for a suspended share.

**Tests.** `key_status::enabling_cancels_a_destruction_that_a_stopped_holder_delays`, `enabling_of_an_erased_key_never_succeeds` and the simulator's
`erasure::presence_of_a_destroyed_key_shows_whether_its_share_remains` failed before the fix.
