# `backup status` passed an archive that lacked a disabling

**Found by** a model tester (`backup/1`): freeze the cluster, export, disable a key, unfreeze. The status showed no gap, and after the documented restore the key signed.

**Cause.** The status merged a key's own restriction and the freezes of its namespace and of the cluster into one flag. A restore treats them differently:
a freeze of the new cluster replaces an archived one of the same target, and ends with it.

**Fix.** Each wide freeze is compared with the archived freeze of the same target. Only the key's own archived restriction, which a restore always carries over, stands for any other.

Test: `backup::archived_freeze_does_not_stand_for_a_later_restriction`.
