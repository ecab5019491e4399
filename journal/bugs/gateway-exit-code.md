# A blocked gateway exited with 130 on SIGTERM

**Found by** a model tester, who held the cluster file's lock while the gateway stopped.

**Cause.** The forced exit that ends a [blocked command](blocked-standard-error.md) 5 s after a signal always used the code of an interruption.

**Fix.** The command chooses the result of a signal once, for the regular and the forced exit.

**Test.** `blocked_gateway_exits_with_zero_on_a_stop_signal`.
