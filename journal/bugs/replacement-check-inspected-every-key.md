# With one lost key, the check of a replacement inspected every key and never ended

**Found by** a model tester (`limits/3`). With 780,000 keys on 6 nodes, of which one was unrecoverable, `node approve` of an unrelated node had not ended after 320 s.

**Cause.** A node with any unrecoverable key counted for none of its keys. Three such nodes made nearly every key a candidate, and the command downloaded each from 5 holders,
verified the certificates on one thread, and then downloaded all keys again. After 90 s the status was outdated, and the check started over.

**Fix.**

- A node that has all its other shares is no longer excluded from the count. The command asks it for its unrecovered keys instead.
- The holders are asked for single keys if the candidates are under 1% of their keys.
- Certificates are verified in batches, on all cores.

**The first fix was incomplete.** A second model tester showed that the lost key is `blocked`, not `unrecoverable`, if the destroyed node was one of its holders. The command then still downloaded 23.7 MB for 2,001 keys.

**Argument (T8).** The result has the same keys at risk as before. Let `R` be the nodes that have compared their keys with every serving peer, have no pending key, and have fewer than 3 possible holders of a key among their unheard peers.
Such a node lists each key that it lacks as unrecovered, unless no serving node has that key. For a key that no node of `R` lists, its holders in `R` have their shares, on the same evidence as for a node without such keys.
If it is no candidate, it has 3 shares outside the excluded nodes. A listed key that is a candidate has its shares counted from each holder's own answer.
For any other listed key the holders are asked too. If one of those has a settled version and lacks 3 shares, because a survivor's view of its peers lags, or if a node of `R` does not answer,
the command repeats the inspection with all of `R` excluded, as before. Whether a key without any settled version counts does not depend on the excluded nodes.
A request for one key does not wait for the verification of a node's shares (R7), so it goes only to nodes that have just answered an inspection that does.

Test: `lost_keys::check_of_a_replacement_downloads_only_the_keys_at_risk`. With 1,000 keys, the command received 14.1 MB before the fix; the test allows 0.5 MB.

The tester's script then approved the replacement after 8.2 s, with 6 nodes of 650,000 shares each on 3 busy cores.
