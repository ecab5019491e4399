# Adoptions brought back a lifted freeze

**Found by** a model tester. A freeze and its `unfreeze` passed a proposed rotation. After its submission with `--adoptions`, nothing signed.

**Cause.** The adopted freeze had the digest of its adoption, and the adopted lift named the original.

**Fix.** An adopted lift also ends every adoption of its freeze, in any order of arrival. The tester proposed that for any lift. But the new
quorum can lift an omitted freeze and adopt it later, and that stored history must keep its freeze.

**Cost.** A cluster that has the revived freeze loses it at the upgrade, as its quorum had approved. Earlier SDKs still derive it.

**Test.** `control::adopted_lift_ends_the_adoption_of_its_freeze_in_any_order`.
