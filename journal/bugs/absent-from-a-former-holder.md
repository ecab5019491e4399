# Former and future holders reported an existing key as `absent`

**Found by** a model tester, in [the fix for other nodes](absent-from-a-non-holder.md), with `GET /v1/status/keys/{key_id}` after a retirement.
The test showed the same answer from a new holder to which the key had yet to move.

**Cause.** A node compares inventories only within its own layouts. The SDK combined the answers correctly, but each alone was false.

**Fix.** Only a holder in every active layout answers `absent`. Any other holder answers `not_held`, which the SDK counts for that holder's layouts.
`unknown` would not do: the SDK needs 3 denials in each retired layout, so no mistyped key ID would be refused after the first retirement.

**Cost.** Earlier commands read `not_held` as `unknown`, and then cannot confirm that a key does not exist.

**Test.** `no_node_reports_a_key_as_absent_before_or_after_its_move`.
