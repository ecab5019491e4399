# Operator commands gave up after 3 s on a slow link

**Found by** a model tester. At a round trip of 1.1 s, `key disable`, `cluster sync` and `cluster status` exited with 3, despite `--timeout 30s`.

**Cause.** A status query had 3 s for the handshakes and the request, so that a silent node delays no command for long.

**Fix.** If no node answers, the query is repeated with the rest of `--timeout`, at most 12 s.

**Limit.** If some nodes answer within 3 s, the slower ones count as unreachable. `node status` and the check of a blank host keep their 2 s.

**Test.** `status_query_is_repeated_if_no_node_answers_in_time`.
