# `restore enable` enabled the wrong keys

**Found by** a model tester; the first row was a documented limit.

| How it showed | Fix |
|---|---|
| It outranked a disabling or a destruction that reached the nodes later | A restore's *hold* adds 1 to the sequence number instead of 1,000,000, and so does its end |
| It undid a disabling that the quorum made during the review, or years later | It enables a key only if every record with the newest sequence number is in a restore, and one is in this plan's |
| After a second plan, the first plan's keys stayed disabled | A new plan takes over the holds, also of keys that have arrived |
| It enabled keys that had not arrived, which the holders then refused | `restore run` saves its progress in the plan, and only arrived keys are enabled. `open` names a key that could sign |

**Cause.** The hold was an ordinary disabling, and only a flag in the plan file told it from others.

A freeze per key would outrank nothing, but a lift ends all freezes of a change at once and quotes its whole body. Asking the holders in `restore enable` would need a
client key and a network, which operators' commands do not.

**Cost.** `restore enable` needs the plan file of the last `restore run`. The holds of 0.2.0-alpha.2 keep their rank, and only their own plan ends them.

**Tests.** `restore_enables_only_its_own_holds_and_outranks_no_disabling`, `key_keeps_its_new_id_through_a_second_plan_a_layout_and_a_second_loss`.
