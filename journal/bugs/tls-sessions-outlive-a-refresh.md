# Stolen TLS keys opened a later refresh

**Found by** a model review. It was a documented limit: stolen memory and recorded traffic defeated refreshes for 71 minutes.

**Cause.** A node's memory has the keys of its TLS sessions, which lasted up to an hour whatever happened to a key. With recorded traffic, they open the sub-shares and the new triple seeds of a refresh.
Its FROST nonces lasted up to 50 minutes, and its ECDSA setups up to an hour.

**Fix.** A node that has verified the plan of a refresh, with the client's signature, renews its secrets by their age:

1. It neither deals nor prepares while its link with a recipient is over 60 s old. It dials at once, and refuses the dealing if no new connection succeeds.
2. It has those links replaced at an age of 30 to 43 s. So no later key of a run waits, and the last sessions end after the run.
3. It has its other links replaced too, from an age of 30 s, because a move sends sub-shares on them.
4. For a FROST key, it erases its nonces of that curve that are over 60 s old. `NoncesErased` (peer format 8) tells their coordinators.
5. For an ECDSA key, it has its setups with the other holders replaced from an age of 2 minutes, and each link again once the old setup is destroyed.

**Why ages, and no marker of a run.** Nodes cannot tell where a run begins. If a pause defined it, one refresh every few seconds would keep a run open, and nothing would be renewed again.
A run of under 30 s renews each link once before and once after. A longer one also does so every 30 to 43 s.

## Argument

Let an honest holder H accept the plan at time t, and let a thief copy H's memory and record all traffic.

- *A theft before t - 60 s.* A refresh needs the prepare vote of all 5 recipients, and each passes step 1 first. So all 10 links among them have had a handshake after the theft, with a fresh key exchange.
  A dealer sends in the same step as its check, and a node never returns to an older link. The sub-shares therefore stay secret.
  The new triple seeds follow the commit, and travel between holders, so they do too. Step 4 precedes H's vote, so no stolen nonce signs with the new share.
- *A theft after the refresh.* It yields the new share in any case. It must not yield the old one, which the sub-shares that H has dealt determine. Their sessions end by step 2, within a minute of t, [also if new connections fail](refresh-sessions-outlasted-failed-dials.md).
- *ECDSA setups.* H's end of a setup opens only those signing sessions whose messages the thief can read too, which takes the TLS keys of either end. A setup that was live at t is replaced within 150 s and destroyed 30 s later,
  and step 5 ends the link that carried it within another 50 s. After those 4 minutes, no memory has a secret that opens a session of the other version.
- *Nothing else changes.* No derivation, context or check differs. Each step only ends a lifetime early, by the ordinary renewal, or delays a participant, which a slow node can do too.
  An erased nonce ID is never issued again (S1). A false `NoncesErased` only empties the pool of its sender's own commitments. A held dealing is erased with the participations, also at a jump of the clock.
- *No storm.* A renewal needs an age of 30 s (links), 60 s (nonces) or 120 s (setups), measured on the node's own clock. No request, replayed plan or number of keys lowers those.

**Limits.** A theft within the minute before a refresh is not excluded; a shorter time would only raise the rate of handshakes. A holder of 0.2.0-alpha.4 renews nothing itself.
A *corrupt* holder with a peer's stolen setup can learn that peer's new share, and can ignore the renewal until the setup expires after an hour. Destroying the setups before each refresh would close that,
but every ECDSA key of those pairs would then wait for new setups while the refreshed ones cannot use five holders. That was not built.

**Cost.** The first refresh after a pause waits for one handshake. During a run, each link has about 100 handshakes per hour instead of 1.6, and each setup about 27. While new peer connections fail, refreshes fail until the sessions have restarted on their old connections.
With 6 nodes on 4 busy cores, 41 runs of `key refresh --all` over 300 keys in 70 s opened 35 links, and 1 of 14,000 signatures was late, at 304 ms. With 3 nodes of 0.2.0-alpha.4, none of 9,000 was. Each ran once.
Falling back to the old session was rejected: a thief on the path could force it.

**Tried before.** An earlier attempt held back only sub-shares and seeds, for at most 2 s, and was dropped when 3 tests failed, one of them on a saturated link.
That test, `many_creations_and_refreshes_succeed_at_the_speed_of_the_link`, failed here too: a renewed link closed after 500 ms and a round trip, with frames still in its queue. It now delivers for 4 s longer.

**Tests.** `refresh_secrets::*`, `signer::nonce_does_not_sign_for_a_refreshed_key_a_minute_later`, `renewal::refreshes_replace_each_setup_within_three_minutes_and_not_twice_within_two`.
