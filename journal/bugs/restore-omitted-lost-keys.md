# A restore omitted lost keys, and exited with 0

**Found by** model testers, and before them by a run on separate machines.

**How it showed.** With thousands of lost keys, one restore selected only a part. Of 40 keys that had moved and then lost all 5 holders, 7 to 9 were never
selected, however often the restore was repeated. Of 900 keys whose new holders were lost during the move, 79 to 355 were never selected.

**Cause.** `restore propose` took a listing as evidence that a key is intact. A survivor lists a key as `enabled` until its own repair has failed, and a former
holder lists its forwarding record for good. The wait for the nodes' counts of unrecoverable keys covered neither.

**Fix.** The transfer step `ListShares` returns a node's committed versions of the keys with given seeds, and the highest settled record that it knows: held,
forwarded, or only verified by its repair task. A key is intact if 3 holders have the highest verified settled version, or a later one. If silent holders of the
newest layout could complete those 3, the key is named and the command exits with 4; it could not be dealt without them anyway. Any other key is restored.
`open` and `run` use the same test, so a key that is lost again is a failure instead of finished.
A holder that repairs a key coordinates no creation of its seed. Once all 5 blank holders learned of such a key, none coordinated its restore, so that is now exempt.

| Option | Result |
|---|---|
| `InspectKeys` | Needs `inspect`, which the documented client of a restore lacks, and shows no forwarding record |
| Sign a challenge with every key | Fails for disabled, frozen and co-signed keys |
| Wait for better listings | The restore would again depend on every node's view of every loss |

**Cost.** One more request per holder and 128 keys in `propose`, `open` and `run`. The nodes must be of this release.

**Tests.** `one_restore_brings_back_the_keys_that_only_a_former_holder_knows`, `former_holder_shows_a_forwarding_record_but_no_share`.
