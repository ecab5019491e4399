# Review of the tests that changed between 00e46ed1 and a7b795db

A model that wrote none of these changes read them. It also checked the comment of each switch that is off by default.

| Test | Change | Verdict |
|---|---|---|
| `intervals_grow_with_sustained_load_and_end_with_it` | The pause had to equal the write interval; now it has its own expected values, within 1% | As strict. It has 2 more cases, and the expected values no longer come from the code under test |
| The instruction tracer | It runs on the fastest back end instead of only the vector one | As strict with IFMA, and new without. A machine with IFMA does not trace the ADX code |
| The heartbeat tests | New. No earlier test of silence changed | They assert the weaker product: 5.6 s on an idle link of a large cell, and 2.6 s with a request |
| `moves_slow_down_only_while_signing_waits_for_a_core_and_never_stop` | The wait lasts 2 s before the count, instead of 10 s | **Weaker, like the product.** After 8 s of congestion the rate rises again to 3/8, and a new test asserts that. No test bounds that rate from above |
| The harness's final inspection | It polls the statuses before it reads the reports | As strict. The reports are still read and checked, also at the deadline |
| `audit_power_loss` | It replaces a test of `degradation.rs` | Stricter: 3 schemes, 2 writers, 2 power losses, and a row for later requests |

Of the switches, only `plaintext-tap` lacked a part of its comment.

## `audit_power_loss` without CPU

It had failed once at a load average of 250, and its message was lost. These runs had 9 clusters at a time on one core, which builds also used.

| `audit.on_stall` | Runs | Nodes signed ahead of their logs | Fewer than 400 signatures | A signature in fewer than 3 logs |
|---|---|---|---|---|
| `sign` (default) | 18 | In 18 | 7 | 1, with a signature in 2 logs |
| `refuse` | 18 | In none | 13 | 0 |

So **a power loss can remove an event when the nodes lack CPU.** The timeout of 100 ms does not distinguish a slow volume from a thread that gets no core. The node warns, and `refuse` prevents it.
That is the [documented limit](audit-event-loss.md#a-power-loss-during-a-stall-of-all-signers), whose description now names this cause. No run lost an event without the warning.
With 3 clusters at a time on 2 cores, 9 of 9 runs passed.

The count of signatures was checked first, and hid the result of the loss check in 13 of 18 earlier runs. It is now checked last. No limit of the test has changed, so it still fails on such a machine.
