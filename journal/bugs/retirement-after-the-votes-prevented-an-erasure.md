# A retirement after all votes prevented an erasure

**Found by** a model tester, on real processes. Three holders of a destroyed key still counted its period, after a restart or a replacement, and were drained and retired. The new holders kept their shares until one of them restarted.
0.2.0-alpha.4 erases the key.

**Cause.** The 5 new holders had voted while the old layout had only 2 votes. The retirement made those votes sufficient, but only a new vote assembled a certificate.

**Fix.** After a change of the cluster state, a holder whose votes would yield a certificate votes again.

**Argument.** The repeated vote has all the conditions of the first, and the certificate those of any other. The result is that of a restart, or of votes that follow the retirement.

**Related.** The missing certificate had hidden that [a retirement ended a renewed period](restored-holders-erased-before-any-command.md), so both were fixed together.

**Test.** `retirement_after_all_votes_completes_the_erasure` failed without the fix, and so did both variants of the tester's script.
