# A restore disabled the keys of a lifted layout, and could not deliver them

**Found by** a model tester. After the lifting of layouts 2 and 3, every `restore run` of the first plan exited with 4.

**Cause.** The plan's copy of the layout had number 2. The holders keep their versions of layout 3, which ranked higher, so they answered with those.

**Fix.** The copy skips the numbers of the lifted layouts. It skips only consecutive ones, so a lifted forgery with a huge number cannot use up the range.
[An undecided layout](restore-between-two-lifts.md) is such a gap.

**The gap in the numbers.** `cluster history` now takes the next higher layout as a retirement's predecessor. Nodes infer a retirement's target from consecutive numbers too,
but every retirement that can follow such a gap also names its target.

**Test.** `one_restore_brings_back_the_keys_of_lifted_layouts`.
