# An unchecked share authorized an erasure

**Problem.** A large store [defers the checks of its shares](../large-stores.md). A model tester asked which decisions count a share without using it, and found two.

| Decision | It counts | Result with a share that is sealed but invalid |
|---|---|---|
| A holder erases an older version (V1) | 3 shares in the answers to a query | In the simulator, after a move and 3 restores, a holder erased the third share of the old version. The new one had 2 valid shares, so the key was lost |
| The guard of a fencing (T8) | The shares in inspections | By reading: a node whose pass had not ended was only *doubtful*, so the guard inspected it, and then counted its shares |

That needs a fault of the software or the processor. Such a node exits when its pass finds the share, but it answers again for seconds after each restart.

**Fix.** A node runs the pending check of a key before it answers a query, and stays silent if that fails. It refuses the guards' inspections as `unavailable` until the pass has ended,
because the checks of a whole page would block its event loop.

**Argument.** Both only withhold an answer, which a lost message or a stopped node can do too, and silence permits nothing. Neither lasts: the pass ends, or stops the node (D1).
A query costs one more check of about 25 µs, once per key and process.

**Not changed.** Inventories only start a query or a repair, and a repair uses the share. A restore asks for a proof of each share. A departing holder needs the word of all 5 new holders.
An unsettled version is checked at the start. The counts in `cluster status` still include unchecked shares.

**Tests.** `deferred_checks::invalid_share_with_a_pending_check_authorizes_no_erasure` and `guard_gets_no_inspection_before_all_shares_are_checked`. Both failed before the fix.
