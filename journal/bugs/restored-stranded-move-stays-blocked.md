# A key restored to an unsettled move in a retired layout stays blocked

**Open.** Seed 171059938 with stand-in arithmetic violates K6. The check is right: a version has 3 shares, so the key is not lost, and no holder deals a version above the row.

**Trigger.** A key moves from layout 1 to layout 2, and backups are taken while that version is committed but not settled. It settles, the key moves to layout 3,
and both older layouts are retired. Then 3 of the 5 holders are restored. That exceeds P7. These shares remain:

| Version | Highest certificate on any disk | Shares |
|---|---|---|
| Layout 3 | Settled | 2 |
| Layout 2 | Committed | 3 or more |
| Layout 1 | Settled | 2 |

**Cause.** The restore removed the evidence that the version of layout 2 had settled, so `is_stranded` (L2) holds for it. `advance_unsettled_key` skips it as a parent,
and `check_parent_active` would refuse a dealing from it. No other version has 3 dealers. The rule assumes that an unsettled version of a confirmed key
has a settled parent to deal from, or blocks the retirement. A restore after the retirement breaks both assumptions.

**Evidence.** An experiment made `is_stranded` false for layout 2 once layout 3 exists. The seed then passed, with the same trace up to the restore, and the directed test converged.
The catalog and range changes 0d68028d, 53ec3f0e and 12f147ba are not the cause: the directed test fails in the same way before them, at 0e4e7509.

**Effect.** The 3 shares stay on disk. In the directed test, every node signs and reads the key. The restored holders report `blocked` and never complete their recovery.
The key does not regain its margin, so the loss of one more disk can lose it, while the 2 holders of the newest version report `recovered`.

**Workaround.** Restore one holder from a backup in which the move has settled. The directed test checks that the key then converges.

**Proposed fix, not built.** L2 strands a version because its seed may have yielded another key. A verified settle certificate of a higher version of the same key ID shows that this key
is the seed's key. So the coordinator may choose a stranded parent below such a certificate, and each recipient accepts it after verifying the certificate, which the plan can name as its highest version.
It needs an argument for V7 (the stranded version may be an abandoned dealing from before a confirmed refresh) and for I4 (retired nodes can certify records).
It changes a rule against second keys, so it also needs a second reader and a full run of seeds.

**Test.** `known_issues::key_converges_from_backups_of_an_unsettled_move_in_a_retired_layout` expects the failure.

Seed 1000172066847 ends in the same state: 3 restored holders with a committed move of a retired layout, and 2 with the newest version.
