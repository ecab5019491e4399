# An erased key blocked a retirement, and a salvage silently brought one back

**Found by** a model tester, after the holders began to count a destruction's waiting period themselves.

## The retirement

A holder is replaced late in the period, two others are drained, and `key destroy` precedes the key's move. Four holders erased. The replacement kept a share that could not move, and `layout retire` waited for a whole period.

**Cause.** The certificate names the newest layout, but the replacement accepted only a certificate of its own version's holders as a count. Those stop voting once they have any certificate.

**Fix.** The count is that of 3 holders of the version, whether their votes are in the certificate or arrive beside it. A node with a certificate answers a request with its vote too,
if the certificate has a signer outside a holder set that it shares with the requester. With one active layout that is not the case for its own certificates, so a usual erasure costs nothing more.

**Argument.** Each such vote has the conditions of any other: the node has counted the period, and finds the destruction final now. It is a vote that the node could have sent before the certificate arrived.
The receiver verifies it like any other, and still needs a trusted certificate and its own `can_erase_key`. So 3 holders of the erased version have counted, as [before](erasure-without-a-waiting-period.md).
No message is new. A node of 0.2.0-alpha.4 sends no further vote, which only leaves the delay.

A second certificate from the old layout's holders was the other option. It would be older than the key's row, which leaves a key unresolved after a late cancellation.

**Test.** `erasure::erased_key_with_a_replaced_holder_permits_the_retirement`, formerly an expected failure.

## The salvage

All 5 disks are lost, and salvaged from backups that precede the erasure. A blank replacement has no certificate, so the salvage installed the destroyed key without naming it.

**Fix.** The report names each such key in `destroyed_keys`, and the command warns. The shares are still taken: nothing on that node shows whether the key was erased,
and leaving them out once dropped keys whose destruction could still be cancelled. The holders erase them again within one waiting period.

**Test.** `key_status::salvage_into_a_blank_replacement_omits_or_names_an_erased_key`, formerly an expected failure.
