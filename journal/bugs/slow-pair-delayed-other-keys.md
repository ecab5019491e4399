# One key's slow signers made requests for other keys fail

**Found by** two model testers, as a regression of 413a09b. One key had 2 holders down, and its other two signers were saturated or could not reach each other.
With the cut, one signature of 0.2 s for a healthy key then made 3 of its next 9 requests fail as `overloaded`.

**Cause.** All keys of a protocol shared one window. It must shrink to 1 slot for such signers to finish anything, and each of their requests keeps that slot for a second or more.

**Fix.** A session of over 1 s marks its pairs of signers as slow. Keys without another responsive pair use a second queue and window, and their open requests move there with their slots.
Both windows follow the same rules, so a coordinator whose signers are all slow is still protected before it has marked each pair.

**Cost.** A coordinator with both kinds of keys can have two windows in progress. A queued request that changes its queue can wait 1 s in each.

**Wrong guess.** At first a session marked its pairs only at its end. Requests for other keys then still failed in the first 2 s.

**Still open.** In the first second all keys share the ordinary window, so they can be late: `isolation::known_issues::newly_saturated_signers_delay_no_other_key`.
An earlier mark would double the load in every ordinary overload.

**Tests.** `isolation::saturated_signers_delay_no_other_key`, `isolation::late_signature_beside_a_cut_pair_delays_no_later_request`, `isolation::stalled_pair_delays_no_batch_for_another_key`.
