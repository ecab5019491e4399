# The spelling check of a freeze hid its delivery error

**Found by** a model review. If a namespace resembled a client's, `freeze namespace` said that it "is frozen", also when nodes lacked the freeze.

**Cause.** The check returned its error before the result of the submission.

**Fix.** A failed submission is the command's error, and the similar name is then a warning. That message no longer says what is in force. It costs nothing.

**Test.** `freeze_of_a_mistyped_namespace_reports_its_incomplete_delivery`.
