# `audit query` printed wrong rows at the boundary of its period

**Found by** a model tester.

**Symptom.** Rows were `unsigned` or had `release=unknown`, and 12 matched a digest that nobody had signed.

**Cause.** `--since` and `--until` filtered single events before they were joined.

**Fix.** Events are read with a margin of 15 s, and the period selects joined rows by their median time. An event over 2 s from that time is a retry, which selects the row too, so that no period lacks a signature that was made in it.

**Tests.** `request_at_a_boundary_is_in_one_period_with_all_its_events`.
