# Restarts kept a prepared share, and so blocked a retirement (L4)

**Found by** a model tester's recorder, which destroys a zone during creations while it kills other nodes every few seconds. `layout retire` was refused for 140 s, because 2 keys awaited a move.

**Cause.** Each was a creation that 4 live holders had prepared, and whose fifth holder was dead. Such a share expired after 60 s, which each restart started again.

**Wrong guess.** The run looked like a key that could never move. The stores showed that no certificate existed, and that a node which ran for 60 s did stop counting the keys.

**Fix.** With a silent, drained holder, the timeout is 10 s. No holder would confirm that version anyway. The share still stays if a certificate is known, another holder is silent, or [a restore can need it](prepared-third-share-was-erased.md).

**Test.** `completion::restarts_do_not_keep_a_prepared_creation_with_a_drained_holder`.
