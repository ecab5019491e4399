# Fencings and retirements were judged by statuses from before a prompt

**Found by** a model tester. Two nodes died while `node approve` waited for a passphrase. It then fenced a third, and 28 of 90 keys could
not sign. `layout retire` and the host check used the same statuses.

**Cause.** A session queried the nodes once, when it opened. Approvals and the submission signature came later.

**Fix.** `submit_change` signs first. If the statuses are then older than 500 ms, or the state has changed, it queries the nodes again. Every
check that needs the nodes runs after that, for all commands.

**Cost.** A command with a prompt makes one more status query, which takes 3 s if a node is silent. A change that those checks refuse has
already asked for its PIN.

**Tests.** `prompts::fencing_is_refused_if_two_holders_stop_during_its_prompt` and
`prompts::retirement_is_refused_if_three_nodes_stop_during_its_prompt`.
