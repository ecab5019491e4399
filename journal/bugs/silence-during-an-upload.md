# A holder that fell silent during an upload cost 8 s

**Found by** a model tester, as a regression of b6be22c, with a message of 200 KB on a fast link.

**Cause.** The client attributed any silence to the upload until its estimated end, and a new client estimates 50 KB/s.

**Fix.** While the node is unreachable, the client probes the other holders. If one answers within 100 ms and the node stays unreachable for 0.5 s more, the link is idle and the request is hedged.

**Still open.** A client whose round trips all exceed 100 ms still waits for the estimate: `liveness::known_issues::distant_client_hedges_if_its_holder_falls_silent_during_an_upload`.

**Test.** `large_message_is_hedged_if_its_holder_falls_silent_on_an_idle_link`.
