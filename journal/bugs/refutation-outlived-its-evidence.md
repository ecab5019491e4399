# A refutation outlived the evidence against it (K4, R8)

**Found by** the simulator at da59721f, in 2 of 200,000 seeds: 120066908 and 120162623. Four or five holders of a key are restored to before it. One reported
`complete` and the key as `blocked`, after its catalog round had found the row.

**Cause.** One holder listed the key, its answer to the first query was lost, and 2 restored holders refuted the listing. So the task delayed no recovery. A later query
brought the settle certificate, but `has_verified_gap` was set only at the end of a round. The row arrived during that query. `check_row` sets the flag only for a row that no
known certificate accounts for, so each of the two relied on the other. The first guess, that a row's task lacks `can_delay`, was wrong: only a refuted listing withdraws it.

**Fix.** A verified settle certificate of a version that the node should hold and lacks sets the flag when it is accepted. And no task with a row counts as refuted.

**Argument.** Both rules only withhold `complete`. A corrupt peer can cause neither: a certificate has all 5 signatures, and a row has an honest source (K2).

**Test.** `catalog::certificate_ends_a_refutation_before_its_query_ends`.
