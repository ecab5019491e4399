# A Rust client never used a node again

**Found by.** A model tester, with the released programs.

**How it showed.** After a call from a short-lived runtime met a stopped node, the client treated that node as unreachable for good.

**Cause.** A flag recorded that a probe was running, and only the probe cleared it. The end of the runtime cancelled the probe.

**Fix.** The endpoint keeps the probe's handle, and starts another probe once it has finished for any reason.

**Test.** `probe_restarts_after_the_runtime_of_its_caller_has_ended`.
