# An earlier quorum let a store erase the damage of a lost key

**Found by** a model review, by reading. It reproduces in the simulator.

**Cause.** A process remembered for good that a round had shown 3 shares of a damaged key. If its store retained another record of that key after 3 disk losses, that record was erasable at once.

**Fix.** That evidence does not count while the node knows that the key is unrecoverable.

**Limit.** A former holder compares no inventories for a key that has moved away, so it does not learn of such a loss. The evidence therefore [expires](damage-evidence-never-expired.md) too.

**Test.** `earlier_quorum_does_not_make_the_damage_of_a_lost_key_erasable`.
