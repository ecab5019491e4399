# Added nodes waited for each other, and restored nodes vouched for each other (R8)

Two model testers found both halves on real processes. They have one cause: a single flag, `may_lack_keys`, stood for "is blank".

| Steps | Result |
|---|---|
| 2 nodes are down, and 3 are added | The added nodes never completed, so listings, retirements and replacements were refused |
| 2 holders start from backups that predate a key, and its other 3 holders are down | Both reported `complete` without the key |

## Fix and argument

A key is undiscovered only if every holder that was heard has lost it. Two cases differ in what a node can know.

1. **The key has 3 shares.** Then 3 holders are unheard, and the fourth is unheard or has lost it too. No node can tell that its own disk is an old
   backup, so a peer now counts as a witness only once it has completed a recovery in its present process (`has_completed`). Two peers that lack the key
   each wait for the other, so neither completes. A peer that has completed knew all its keys then, and has taken part in each later one.
2. **The key has at most 2 shares**, on unheard holders. It is lost, but a listing must show it, and `node salvage` needs its shares. A restart of all
   nodes but 2 looks the same, so this case needs signs of a loss on 2 peers: unrepaired keys, or an empty store. The rule is as before, except that
   an empty store is no such sign on a first incarnation that an active layout lacks, because the layout change explains it.

The first rule only adds waits. The second removes one, and never for a key that can be repaired, so P7 and R6 are unaffected.

| Option | Result |
|---|---|
| Only rule 1, as one tester suggested | Three replaced nodes complete while a lost key is on 2 silent holders, and a listing omits it |
| Every starting peer counts for both rules | With a zone down, no node completes after a power loss |
| An empty store counts only after a replacement | Three nodes whose share files were deleted complete, and a listing is empty |

**Cost.** One flag in summaries and pages (peer format 5). After a restart of all nodes, a recovery stays incomplete while 3 possible holders of one key are down.

**Limit.** Three joining nodes that all lose their stores, while the 2 other holders are down and no other key shows the loss, look like new nodes.
So did 3 restored backups before.

**A wrong guess.** The flag was first set once per tick. Nodes that had completed less than a second before 2 peers died then never set it.

Tests: `completion::added_nodes_complete_their_recovery_with_two_nodes_down` and `completion::restored_nodes_do_not_complete_each_others_recovery`.
