# Creations that awaited a drained, dead node delayed all dealings (V4)

**Found by** a model tester. After the drain of a dead node, a retried batch of creations failed as a whole after 60 s, and so did unrelated creations and refreshes at that coordinator.

**Cause.** A creation needs the votes of its seed's holders in the older layout, but the coordinator checked only that dealers and recipients were reachable. Each such creation kept its slot until its timeout,
which also shrank the window.

**Fix.** The voters count in both checks: at the start, and while the dealing runs. The error names the silent node.

Test: `stranded_creations::creation_is_refused_at_once_while_a_former_holder_cannot_vote`.
