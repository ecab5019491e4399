# The SDK's probes of a zone kept each other going

**Found** by a model developer, in profiles of a scaled `scenarios/large/growth.toml`. Nearly every request was late for 5 s after the replacements, while nodes signed within 20 ms. No release has this bug.

**Cause.** A probe that is unanswered for 15 ms starts probes of its node's zone. In a client that lacks CPU, those looked silent too, and each started more.

**Fix.** A probe of a zone starts no further one, and neither does a silence whose timer is over 3.75 ms late. [Two runs](../growth-profiles.md) then had no late request, against about 5,000.

**Cost.** A client whose timers are that late finds a zone's failure node by node.

**Test.** `probes_no_zone_while_its_own_timers_are_late` fails without the second condition. The first has no test of its own.
