# A held key escaped the disabling of a lost duplicate

**Found by** a model tester. A key arrived under a restore's hold, its duplicate was disabled, and both lost their disks. A new plan enabled the key.

**Cause.** [Keys that the cluster has had](lost-keys-of-two-archives-blocked-each-other.md) were exempt from a lost restricted key, even if they had never been enabled. A held key that was intact skipped the check altogether.

**Fix.** Every key that enters a plan passes the check, and a held key counts as new.

**Cost.** While a restricted key is lost or silent, a held key gets no second plan, even if it has signed before. Its first plan cannot deliver it again after a loss of its disks.

**A regression** of this fix [made two archives block each other](lost-held-keys-blocked-each-other.md).

**Test.** `lost_held_key_gets_no_plan_beside_a_lost_disabled_key` and `intact_held_key_gets_no_plan_beside_a_lost_disabled_key`.
