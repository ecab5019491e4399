# `cluster status --wait` accepted an unconfirmed report

**Found by** a model tester, by reading. The command confirms a converged cluster after 3 s, because the counts of holders lag.

**Cause.** It never restarted that time after a relapse, and at its deadline one converged report sufficed.

**Fix.** A relapse restarts the confirmation. One that runs at the deadline is finished, so the command can take 3 s longer than `--wait`.

**Test.** `wait_confirms_its_report_beyond_a_short_deadline`.
