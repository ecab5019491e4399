# A listing succeeded without most lost keys

Two model testers found it. After 3 of 5 disks were replaced, `key list` exited with 0 and had 320 of 2,000 keys. With the 2 survivors
paused, it had none. It is also the main cause of an older observation, that a listing of 3,008 lost keys showed between 522 and 3,008 as `unrecoverable`.
That was taken for a delay of the status, so the first fix made the restore wait. Listing 3,008 lost keys on 5 nodes for 50 s gave 530 wrong
listings, each with 320 keys: `enabled` for the first second, and then `unrecoverable`. 320 is the length of one scan.

**Cause.** A page ends where at most 2 holders of any key lag, because 3 holders have each key. Only 2 have a lost key. Their scans
were bounded, the replacements' empty scans reached the end, and the cursor skipped the rest.

**Fix.** A holder also lists the keys that it has found unrecoverable, with the certificate from its task. A node with a `pending` or `blocked` key
scans nothing, as before. So each scan again has every key of its node. The same run now has all 3,008 keys as `unrecoverable` in every listing.

One case remained, found by reading: 4 replacements complete their recovery without the fifth holder, and never learn of its keys.
So a replacement that has not heard every peer says so in its scan, unless it has the inventory marker. A page fails if such nodes
and silent ones can be all 5 holders of a key. `can-stop` has the same rule.

Ending the page at the shortest scan was rejected: it does not help while the survivors are silent, and lets one corrupt node slow a listing down.

**Cost.** Each page of lost keys needs a [poll](status-without-holders.md).

**Tests.** `listing_has_the_lost_keys_after_the_end_of_the_survivors_scans`, `listing_fails_while_a_silent_node_may_have_the_last_share_of_a_key` and
`lost_key_is_never_enabled_or_omitted_while_holders_are_down`.
A first test with 40 keys and pages of 10 passed without the fix, because no scan ended within a page.
