# A salvage that rewrote the share file dropped erasure certificates

**Found by** a model tester, by reading. After a salvage with `--replace` or beside damage, the node lacked the certificates of its destroyed keys, so a second salvage would bring their shares back.

**Cause.** The rewrite left out each entry without a share or a forwarding record.

**Fix.** It keeps those with a certificate.

**Test.** `salvage_that_rewrites_the_share_file_keeps_an_erasure_certificate`.
