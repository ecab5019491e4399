# A holder at its limit of versions kept a restored key from settling

**Found by** the simulator: seed 1478 failed K6 at 1ac2a7a1, with a limit of 4 unsettled versions and 1 prepared one. The defaults are 28 and 8.

**Symptom.** After a restore of all 5 holders, they dealt above the row concurrently, over delayed links, and evicted each other's prepared shares. Several versions were committed by some of them. None settled, although all 5 had one of them. The key kept its older shares.

**Cause.** The highest version had 2 shares, so the holders only tried to supersede it. One holder had 5 unsettled versions, and refused each new dealing.

1. Nobody tried to settle a lower version, which would have freed that room.
2. That holder had exceeded the limit by repairs, which pass no admission. After those repairs it also refused to confirm the common version, and demanded a new dealing (V7), which it then refused.

These rules are older than the fair queue and the renewal of secrets, which such dealings do not pass. By reading, later changes only altered the seed's timing; it was not bisected.

**Fix.**

1. When a recipient refuses a superseding dealing as a conflict, its coordinator tries to settle the dealing's parent, if that is committed and below the highest version. This alone did not fix the seed.
2. A holder admits one further version for each that it would not confirm, at most 4, and only from a fellow holder that supersedes or moves the key.

**Argument.** Any node, also a corrupt one, could already drive any committed version. The holders' checks before they confirm are unchanged, so the first part adds no reachable state.
The limit bounds only an entry's size, and the checks of an admitted version are unchanged. A layout has at most 4 more versions, and a newer layout still gets at least 4, so a drain has room.

**Limit.** Enough interrupted dealings still exhaust any limit, and the key then needs a drain. The simulator's last phase does not drain, and was not changed.

**Tests.** `limits::key_converges_through_a_lower_version_when_a_holder_is_at_the_limit` and `limits::key_converges_when_repairs_have_taken_a_holder_to_the_limit`. Each fails without its part.

## A further seed

Seed 1000203064514 fails K6 at 53fe5e3f, with this fix. Four holders of a key and another node are restored, and 4 other nodes stop for 106 s. After their return, the fifth holder has the row's version and 5 committed ones above it.
Restored holders have an older settled version and some of the committed ones, and stay `blocked` with `VersionLacksHelpers`. No version settles within 150 s. The limits are again 4 and 1, and half of the frames are up to 1.5 s late.

**Cause,** from a log of every refusal. All 5 holders had the highest version. Two of them had evicted their prepared share of it and repaired it, so they demanded a new dealing (V7).
The fifth holder would have confirmed that version, so the second part of the fix gave it no room for it, and it refused every dealing. Each lower version with 3 shares had another holder that had repaired it.

**Fix.** A holder also counts the unsettled versions up to the dealing's parent as replaced. A coordinator deals from an unsettled version only if that has 3 shares and still must be superseded, which is all that shows another holder's repair.
The other conditions stay: at most 4 more versions, and only for a fellow holder that supersedes or moves the key. This applies only while no other layout has unsettled versions.

**Argument (V7).** Admission only bounds an entry's size. The checks that keep an older dealing from undoing a refresh precede it, and they and the confirmation are unchanged. No share is erased.
A corrupt holder can now reach 32 versions in the first layout instead of 28, as it could through repairs. Further layouts then get 12, 6 and 4 each, instead of 14, 7 and 4.
So a drain still has room, and 6 layouts together still fit into a view of 64 versions. With the further 4 in each layout, 4 layouts would exceed it.

| Variant | The seed, at 53fe5e3f |
|---|---|
| More room only if the parent is the highest version | Fails. The first further version lost a race too and had 2 shares, so the next plan had a lower parent |
| More room for the versions up to the parent | Passes |
| A holder remembers the lineage of a share that it evicts, and confirms it after its repair | Not built. It changes the rule that protects a refresh, and a restart forgets the lineage anyway |

A patched simulator forced those limits, those delays, a refresh and the restores in each of the seeds 0 to 1,499. One seed failed K6 without the fix, and none with it. Both results precede the condition about other layouts.
The limit above remains: with the defaults, it takes over 28 dealings of one key that all 5 holders have prepared and that did not settle.

**Test.** `limits::key_converges_when_a_holder_at_the_limit_would_confirm_what_another_has_repaired` timed out without the fix.
