# A forced layout caused alarms against honest peers

Saturated runs of `scenarios/large/growth.toml` raised 34 and 55 `peer_misbehaved` alarms. Those that were read said "layout 3 of the record is not in the cluster state".

**Cause.** A forced change does not spread (T12), so a node that lacks it still handles the messages of peers that have it. Their records then name a layout that it does not know.
Only a rotation excused that. The testbed forces a change whose votes take over 3 s, node by node, so saturation is merely a trigger: every `layout drain --force` could cause these alarms.
The simulator test gives the same message. The logs of those runs were not kept, so it is an inference that their drain was forced.

The random simulation fails on any alarm against an honest node, but it forces only replacements. Wrong guess: a race in the rule that holds a message until its sender's state is merged.

| Alarm | Can an honest peer cause it? |
|---|---|
| A view, a forwarded key or a scan does not verify | Yes, with a forced layout or signer |
| `commitment_check_failed` for a record that a helper sends | By reading, in the same way. The fix covers it, and no test reaches it |
| An erasure vote or certificate | No: an unknown signer is ignored |
| A catalog prefix, a forwarded request for one node, the size or direction of a setup step or refill | No: the check reads only the message and constants |
| A signature part, a point, a VOLE or a setup fails its check | None found by reading. Attempt IDs, generations and boot IDs discard late messages, and the random simulation covers restarts and slow jobs |

**Fix.** A node remembers the valid changes that it has refused from approved peers for lack of an entry. While it lacks one, a record with an unknown layout or signer is ignored without an alarm.
Only the operators' quorum can sign such a change, so a corrupt peer cannot invent that excuse. A wrong signature under a known layout raises the alarm as before.

**Tests.** The 3 tests of `rules::forced_layouts` failed before the fix.
