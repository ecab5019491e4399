# Suspected wrong answers that needed no further fix

Model testers had seen each of these once, or suspected it by reading.

| Lead | Result |
|---|---|
| `node approve` refused a single replacement, perhaps during a destruction | [The guard counted destroyed keys](bugs/remains-of-a-destroyed-key.md). The random sequence that had met the refusal now passes its 420 steps |
| A replacement stays unready while an omitted key status is open | Not reproduced with any of the 4 statuses: `replacement_becomes_ready_while_a_key_status_is_omitted` |
| `client list` and `policy list` ignore omitted restrictions | [Fixed](bugs/failed-state-download-was-ignored.md): `commands_see_the_restrictions_that_a_rotation_omitted` |
| Incomplete listings mislead `--count-existing` and `ListKeys` | By reading, both use the SDK's listing and fail with it. They include lost and disabled keys, which exist and can return |
| `get_or_create_key` raises for a destroyed key | True. The record is erased, so no key can be returned. The error is the final [`key_disabled`](bugs/name-of-a-destroyed-key.md), and the name stays bound |
| An alias takes no derivation suffix | True, and refused as `NotFoundException`. `a/m/0` is a valid name. If it also meant a child of `a`, creating that name would change the key behind an alias |
