# Salvaging a newer backup erased one of the only 3 matching shares

**Found by** a model tester.

**Symptom.** 3 disks are lost at version 3. All have a backup of version 1, and one also has one of version 2. Salvaging all four exited
with 0, and 10 of 10 keys stayed unrecoverable. Salvaging the older backup again merged nothing.

**Cause.** A settle certificate erased the lower versions without evidence that its own has 3 shares, and no salvage could return to them.

**Fix.** A salvage sets the share file aside before it replaces a share, and names the keys whose versions differ. `--replace` now takes an
older version too, so every set of 3 matching shares can be brought together.

**Cost.** The set-aside file keeps old shares, and counts as retained damage, until all its keys are recovered, moved or destroyed.

[A later fix](salvage-held-one-version.md) spares the operator the choice of the version.

**Test.** `share_that_a_salvage_replaced_can_be_salvaged_again`.
