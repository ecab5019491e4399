# `KeymendNodeRestarting` missed 3 starts within a minute

A model tester killed a node 3 times, 18 s apart, under a real Prometheus. The alert never fired.

**Cause.** The rule counted minutes with a low uptime, not starts.

**Fix.** Nodes export `keymend_start_time_seconds`, and the rule also counts its changes.

**Test.** "n1 starts 3 times within 45 s and n2 twice" in `deploy/alerts.test.yml`.
