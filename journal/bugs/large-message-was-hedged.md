# A large message timed out on a slow uplink

**Found by** a model tester. With 5 healthy holders and 1 Mbit/s, a message of 256 KiB was not signed within 10 s. One upload takes under 5 s.

**Cause.** The probe waited behind the upload, so the node looked silent. The hedges to all holders then shared the link.

**Fix.** A body above 8 KiB is hedged only once it can have crossed the link, at half the rate of the previous one or at 100 KB/s. The progress of an upload
itself is hidden by socket buffers and proxies.

**Cost.** A client's first large message waits up to 1 s for a paused node, and up to 5.3 s for one that answers probes and withholds its result.

**Limit.** Uploads that get less than 100 KB/s each are still hedged.

**Test.** `large_message_on_a_slow_link_is_uploaded_once`.

The fix had two faults, with [silent holders](large-message-waited-for-silent-holders.md) and with [batches](batch-of-large-messages-was-hedged.md).
