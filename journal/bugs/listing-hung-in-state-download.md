# A listing hung when a node fell silent after its page

**Found by.** A model tester, with the released programs.

**How it showed.** With an outdated cluster file, `key list --timeout 5` had not ended after 45 s.

**Cause.** Verifying a page can download the node's cluster state. That happened outside the listing's deadline, and without a timeout of its own.

**Fix.** The deadline covers the verification. The download fails after 1 s without progress, so that the listing asks another node.

**Test.** `listing_ends_although_a_node_stalls_after_its_page`.
