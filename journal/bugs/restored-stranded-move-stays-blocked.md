# A key restored to an unsettled move in a retired layout stayed blocked

**Found by** the simulator. Seeds 171059938 and 1000172066847 of commit 8b6b16aa, with stand-in arithmetic, violated K6. The check is right: a version has 3 shares, so the key is not lost, and no holder deals a version above the row.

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

**Fix.** A stranded version may be a parent if a higher version of the same key is known to have settled (`has_settled_successor`). The evidence is a row of the catalog,
or a verified settle certificate whose holders are those of an active layout. The coordinator and each recipient check it for themselves; the plan's highest version can be that certificate.
The coordinator chooses such a parent only if no other version has 3 dealers. The stranded version itself still never settles. No message changes.

**Argument.**

- **L2.** A version is stranded because its seed may have yielded another key while nobody asked its holders. A seed has at most one key with a settled version, and the key ID fixes the
  public key. So a settled version of this key ID shows that the seed's key is this one, and a dealing from any of its versions yields no second key. A row belongs to a settled version (K2).
- **I4.** Retired nodes can certify any record, so their certificate is no evidence. A false one needs all 5 incarnation keys of an active holder set, and a false row 3 corrupt nodes in 2 zones.
  Even then the parent needs 3 dealers with shares of it, and `is_record_unattested` still applies to it.
- **V7.** The parent can be an abandoned dealing from before a confirmed refresh. It does not become current: the result is a new polynomial, which is dealt after that refresh and ranks above it.
  K6 deals from an older settled version in the same way. `check_admission` is unchanged, so the plan must still name each recipient's settled version and refresh.
- **V1.** No rule for erasures changes. The parent's shares are erased only by the settle certificate of the new version.

**The same mistake elsewhere.** A recipient did not verify a plan's certificate for a record that it held as committed. A corrupt coordinator could therefore pass a forged settle certificate
for it, and with that the checks for stranded and released creations. `check_resharing` now verifies each certificate that claims a later stage than the held one.

**Mixed cluster.** A recipient of 0.2.0-alpha.4 refuses the dealing, so such a key converges once its 5 holders are upgraded.

**Test.** `mixed_backups::key_converges_from_backups_of_an_unsettled_move_in_a_retired_layout` was the expected failure, and failed before the fix.
`ordered_versions::plan_with_a_forged_settle_certificate_of_a_held_version_is_refused` covers the forged certificate.
