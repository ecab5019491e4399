# A release erased a confirmed key whose third share was misread (V1, D1)

**Found by** a model tester, in the [fix for blocked names](late-restart-blocks-names.md). Two holders missed the settle certificate, 2 were replaced, and the fifth misread its record. A repeated creation erased the 2 shares.

**Cause.** One witness sufficed, and retained damage did not disqualify it.

**Fix.** A release needs 3 witnesses, or the process that dropped the creation. A node with any retained damage is no witness, nor one whose store has not been examined. Both rules only remove releases.

**Cost.** A name stays reserved, with `creation_conflict`, if a holder that dropped its creation is replaced and the others have restarted.

Tests in `interrupted_names`: `confirmed_key_keeps_its_name_after_replacements_and_restores` and `confirmed_key_keeps_its_name_while_a_holder_retains_damage`.
Three restored disks needed [a further fix](release-after-three-restores.md).

**Second reader** (model review): accepted. Both conditions only remove releases. One corrupt holder can still claim to have dropped a creation, which matters only beside 2 further faults.
