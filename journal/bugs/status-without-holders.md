# A read or a listing gave a status that no 3 holders had confirmed

Model testers found four wrong answers on real processes. They have one cause.

| Trigger | Answer |
|---|---|
| 3 disks are lost and replaced, and one replacement then stops | The lost key was `enabled`, with deposit addresses |
| A coordinator loses its links in the last round of a named creation | It returned the key, and the other 4 holders neither signed with it nor listed it |
| A former holder restarts after a move, in a cluster with one lost key | Up to 58 of 100 healthy keys were `unrecoverable` |
| A moved key loses all 5 new holders | The former holder's forwarding record listed it as `enabled`, so no restore selected it |

## Cause

One node answered from its own entry. A settle certificate proves that a key has existed, but not that 3 holders have stored it, or
that the shares remain. The node inferred a loss from two unrelated facts about each peer: the key was missing in its last inventory,
and its present heartbeat said that it had *some* unrecoverable key. Everything else counted as `enabled`. So all lost keys were
`enabled` for the first second after a replacement, and whenever one replacement was silent or had one `blocked` key.

## Fix

`list/poll.rs`: the entry node asks the holders of the record and of every active layout what they have, during the request.

- The key is confirmed if 3 of them have a settle certificate, and 3 holders of one version can sign with it.
- It is `unrecoverable` if it is not confirmed, and 3 holders in one active layout have each failed to repair it or are removed.
- Otherwise the node asks again every 100 ms, for up to 2 s, and then answers `unavailable`.

A listing polls only the keys that fewer than 3 scans show with a share. The old inference remains as a hint for routing.

A confirmed key can have its certificate on 3 holders, of which 2 then fail. A read must still work, so the poll sends the certificate
to each holder that lacks it. A holder that has no share opens a task on that message. That is how 5 blank holders learn of a key that only a
forwarding record shows, and find it unrecoverable.

**Argument for V2 and S7.** The poll erases nothing and signs nothing. Its only write is `Step::Store` with a verified settle
certificate, which the holder verifies again, and which any peer could already send. `unrecoverable` now needs the same 3 verdicts as
`key_unrecoverable`, so 2 corrupt holders cannot cause it. The earlier rule let one holder's report stand unless 3 refuted it, so that a
loss was never hidden. That still holds: without 3 refuting holders, the answer is never `enabled`.

## Rejected

- Remembering a loss on the survivors. It fails after their restart, and does not help the other three cases.
- Concluding a loss from 3 holders without a share. During a move, the new holders can answer before the dealing and the old ones after the erasure.
- Omitting a key from a page if fewer than 3 holders have its certificate. That also describes a confirmed key with 2 holders down.

## Cost

A read takes one more round trip between nodes and 8 more messages. It now fails with fewer than 3 live holders, where one sufficed.
A lost key reads as `unavailable` while one of only 3 replaced holders is down. The peer format has two new messages.

## Tests

`keymend-sim/tests/rules/key_statuses.rs`. These failed before the fix:
`key_is_not_shown_while_two_holders_have_its_settle_certificate`, `lost_key_is_never_enabled_or_omitted_while_holders_are_down`,
`lost_key_is_never_enabled_while_a_replacement_reports_an_incomplete_recovery`, `former_holder_reports_no_healthy_key_as_unrecoverable` and
`moved_key_that_has_lost_all_shares_is_listed_as_unrecoverable`.
