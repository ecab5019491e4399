# A held key escaped the disabling of a lost duplicate

**Found by** a model tester. A key arrived under a restore's hold, its duplicate was disabled, and both lost their disks. A new plan enabled the key.

**Cause.** [Keys that the cluster has had](lost-keys-of-two-archives-blocked-each-other.md) were exempt from a lost restricted key, even if they had never been enabled. A held key that was intact skipped the check altogether.

**Fix.** Every key that enters a plan passes the check, and a held key counts as new.

**Cost.** While a restricted key is lost or silent, a held key gets no second plan, even if it has signed before. Its first plan cannot deliver it again after a loss of its disks.

**Open.** A model tester found a regression of this fix. If two archives each have a held key with a policy, and both keys lose their disks, each blocks the other's proposal, which exits with 4. `key enable ID --allow-unconfirmed` ends one hold, after which both archives restore; the warning for each lost key with a restriction names that command. It also ends this protection for that key, so the operators must first rule out a lost restricted duplicate. The rule stays, because exempting held keys drops a disabling. `lost_held_keys_with_policies_of_two_archives_get_a_plan` is expected to fail.

**Test.** `lost_held_key_gets_no_plan_beside_a_lost_disabled_key` and `intact_held_key_gets_no_plan_beside_a_lost_disabled_key`.
