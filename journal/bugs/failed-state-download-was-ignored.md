# A failed download of the cluster state counted as an empty one

**Found by** a model tester. Over 512 kbit/s, with a state of 330 KB and an older cluster file, `freeze client` froze only a replaced key,
`key disable` ranked below a `key enable`, and `cluster history` listed 4 of 8 changes. All exited with 0.

**Cause.** The status query asked one node per unknown state, waited 3 s, and dropped the error. The search for withheld changes did the
same, so `--discard-withheld` could delete delivered changes from the file.

**Fix.** `state_download.rs` asks up to 3 nodes per state within `--timeout`, compares the answer with the announced digest, and keeps
the errors. It also fetches the omitted changes, which `client list` and `policy list` had ignored. With 3 unread nodes, or all, a command
exits with 3. With fewer it proceeds and exits with 4, because 2 corrupt nodes must not be able to hold back their own fencing.

**Cost.** A node that announces a state and stalls its download delays a command by `--timeout` per query instead of 3 s.

**Tests.** `effects::stalled_download_of_the_nodes_state_is_an_error` and `effects::commands_see_the_restrictions_that_a_rotation_omitted`.
