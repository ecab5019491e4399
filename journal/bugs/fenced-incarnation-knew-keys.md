# A since-fenced incarnation counted as knowing another node's keys

**Found by** a model review, by reading. It reproduces in a unit test.

**Cause.** The cluster state can gain an approval after the status query. The fencing guard then ignored the old incarnation's shares, but still took it for a node that knows
its keys. Beside 3 uninformed holders, the fifth could be fenced without an inspection.

**Fix.** Both rules use only the statuses of current incarnations.

**Tests.** `since_fenced_incarnation_knows_no_keys`, and `since_fenced_incarnation_has_no_shares` for the earlier rule, which had none.
