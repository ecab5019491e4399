# A range repair installed an invented key

**Found by** a model review of the cryptography, and reproduced in the simulator.

**Symptom.** Three corrupt nodes shared a name's placement with a replacement in an earlier layout, which the real key had never been in. They answered its range requests
with a key of their own and signatures of zeros. The replacement stored that key and its row, and then answered reads of the name with `creation_conflict`.

**Cause.** Three equal certificates needed no check if the record named its creation layout, because one of 3 holders of a real key is correct. But an invented record
chooses its creation layout. The range path also lacked I4's rule for retired layouts, and took keys outside the requested range.

**Fix.**

- `authenticate_record` skips the signatures only if the record's holders are also those of the newest layout. This covers the repair of single keys too.
- `check_range` leaves a version whose holders are in no active layout to the key's task, which applies I4.
- It ignores items outside the range.

**Argument.** The holders of a seed in the newest layout hold its real key, or receive it by the next move, so at most 2 of them are corrupt. One of 3 equal answers is then
from a correct node that has verified the certificate. Every other record needs 5 valid signatures. The fix only adds checks, and a skipped key is found by the comparison of inventories.

| Option | Result |
|---|---|
| Only active layouts, as the review proposed | Insufficient: the test also installed the key from an older layout that was still active |
| Compare layout IDs instead of holders | A key whose holders no layout change has touched keeps its first layout for good, and would lose the fast path |

**Cost.** During a layout change, a rebuild verifies the 5 signatures of each key that has yet to move. Not timed.

**Tests.** `retired_names::range_repair_installs_no_unsigned_key_of_an_earlier_layout` and `range_repair_installs_no_key_that_only_a_retired_layout_certifies` failed before the fix.
