# A large message waited up to 1 s for each silent holder

**Found by** a model tester, as a regression of 54f8d93. With 2 holders paused, 8 of 20 commands with 64 KiB took 1 to 2 s.

**Cause.** A hedge waited for the upload, even if the node had been silent before it. Behind a body, a probe cannot tell silence from a slow link.

**Fix.** The probe goes ahead of the body. If the node is silent while another holder answers, the attempt fails before it uploads anything.

**Rejected.** Skipping the wait for unconnected nodes misses paused nodes with a connection, and after slow handshakes all attempts would upload together.

**Cost.** One more round trip for a large body, unless its node has answered within 15 ms. A node that falls silent during an upload costs [about 1 s](silence-during-an-upload.md).

**Test.** `large_messages_are_on_time_beside_two_paused_holders`. It replaces an expected-failure test that counted hedges, which this fix does not use.
