# With far too little CPU, no request was signed

Model testers and CI met it on overloaded machines, as "found no 3 holders" with all holders up. In the simulator, nodes that ran 25 jobs per second
signed 0 of 1,000 requests.

**Cause.** Even the smallest windows held more than 2 s of work. So every session timed out after it had used CPU, and hedges added more. The
error was `unavailable`, which a client repeats at once.

**Fix.** If sessions take over 1 s, the window goes below its minimum and hedges wait. The same nodes then sign 164, about their capacity. A single
pause must not cause this, so it needs a slow session that began after another one had ended. A timeout under congestion is `overloaded`.

**Limit.** The first 2 to 4 s of such a period still waste their work.

**Tests.** `overload::keeps_signing_with_far_too_little_cpu`, `overload::session_that_times_out_for_lack_of_cpu_is_overloaded`,
`overload::admitted_request_that_times_out_under_congestion_is_overloaded`.
