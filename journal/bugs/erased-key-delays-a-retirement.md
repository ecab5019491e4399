# Open: an erased key blocks a retirement, and a salvage brings one back

**Found by** a model tester, after the holders began to count a destruction's waiting period themselves.

1. A holder is replaced late in the period, two others are drained, and `key destroy` precedes the key's move. Four holders erase. The replacement keeps a share that cannot move, and `layout retire` waits for a whole period.
   The certificate names the newest layout, but the replacement accepts only votes of its own version's holders as a count, and those stop voting once they have the certificate.
2. All 5 disks are lost, and salvaged from backups that precede the erasure. A blank replacement has no certificate, so the salvage installs the destroyed key without naming it, and it stays for a period.

**Why the fix stays.** Without it, keys were erased without any waiting period, and a salvage dropped keys whose destruction could still be cancelled.

**Untried ideas.** A node with a certificate could still answer with its own vote. A salvage could honour the certificates of its sources, and name each destroyed key that it takes.

**Expected-failure tests.** 1: `erasure::known_issues::erased_key_with_a_replaced_holder_permits_the_retirement`, whose first case is the control without a replacement.
2: `key_status::known_issues::salvage_into_a_blank_replacement_omits_or_names_an_erased_key`, which replaces one node and checks only the salvage's output.
