# Erased holders protected no restored share (partly open)

**Found by** a model tester, on real processes. It was a regression of [an unreleased fix](cancellation-of-an-erased-key-blocked-erasures.md).
Restored nodes had erased a cancelled key. The operators restored 3 holders again, and ran `cluster sync` while only the other 2 were up. The 3 then started, and erased the key.

**Cause.** A holder that had erased the key ignored its note, whether or not the others had erased.

**Fix.** It keeps withholding its confirmation if 3 holders were silent when `cluster sync` showed it the cancellation, also at a repetition. That mark is in memory.

**Argument.** `cluster sync` shows the cancellation to every node that answers. If at most 2 holders are silent, 3 shares include one on a holder that gets the note, and that holder protects the key.
Otherwise the running holders protect it, whatever they have. The mark only withholds a confirmation, so nothing is erased that was kept before. A holder that dies within a round trip before the request still counts as running.

**Cost.** If the 3 silent holders have erased the key too, the marked ones delay their other erasures and the retirement of their layout, until they restart, the cancellation is in force, or [a later `cluster sync` ends the mark](partitioned-holder-delayed-all-erasures.md).

**Open.** A restart of both marked holders, before the 3 have the cancellation, still erases the key.
So do 3 holders that have their peer links, and that only the command cannot reach: a model tester showed that the argument equates the two. The command then warns to keep one holder stopped.
Only the command knows whom it has missed, and telling the nodes needs a new field in its request. `withheld_cancellation_protects_restored_holders_that_only_the_command_misses` expects the failure.

| Option | Why not |
|---|---|
| Store the mark | A new stored field, and nothing would end it: each command refuses a key that is really erased |
| Ignore the note once 3 holders have shown their erasure | No peer message shows that. A restored holder gets the certificate from an erased one, keeps its share suspended, and then answers with the same certificate |
| A later `cluster sync` with all holders ends the mark at once | Its requests are concurrent, so a restored holder could erase between the end of the mark and its own note |

Both remaining designs need a new stored field or peer message.

**Tests.** `withheld_cancellation_on_running_erased_holders_protects_three_restored_shares` failed without the fix, and so did the tester's script.
`withheld_cancellation_on_erased_holders_protects_three_restored_shares` restarts all holders, and stays an expected failure.
