# A blocked standard error stopped the gateway

**Found by.** A model tester, with the released programs.

**How it showed.** After an outage had filled the pipe with warnings, the gateway answered nothing and ignored SIGTERM. A command with a blocked standard stream ignored SIGTERM too, and a full disk under standard error gave exit code 101.

**Cause.** The logger wrote on the runtime's threads. Signals were polled beside the blocked command. `eprintln!` panics.

**Fix.** All commands log through the node's bounded queue. A thread of its own receives the signals, and ends the process 5 s after the first. Errors and notes ignore a failed write.

**Test.** `blocked_standard_error_stops_no_result_and_no_signal` and `full_standard_error_does_not_change_the_exit_code`.
