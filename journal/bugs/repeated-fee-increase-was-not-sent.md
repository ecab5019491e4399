# A repeated fee increase succeeded and sent nothing

**Found by** a model tester. The node refused a fee increase once, and its repetition returned the hash of the underpriced original.

**Cause.** The increase inherits the ID of the payment that it replaces. The refusal restored that payment, which then answered every repetition with its ID and effect.

**Fix.** A payment answers a repetition with another digest only if it is mined, or neither of its fees is lower. Otherwise the repetition is sent as a replacement.

**Test.** `test_repetition_of_a_refused_fee_increase_is_sent`.
