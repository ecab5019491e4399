# A rewrite of the share file forgot a loss that had no marker

**Found by** a model review of [the previous fix](loss-without-a-marker-was-forgotten.md), and reproduced by the tests below. A node lost its shares and could not
create `store-lost`. Its share file was then removed and written again. After a restart, the node claimed to have its original store.

**Cause.** Only the open file kept the evidence of the loss. Its replacement, also that of `node salvage`, recorded a valid length.

**Fix.** The new file inherits the impossible length. It also gets it if the marker was removed with the file and cannot be created again.

**Tests.** `loss_outlasts_a_rewrite_of_the_share_file_without_its_marker` and `rewritten_file_keeps_the_evidence_of_a_loss`.
