# Limits that no design within the promises closes

These were listed as bugs. Each argument names two runs that a correct party cannot tell apart, and a promise that fixes its answer in the harmless one.
Each test asserts the limit, so it fails if the behaviour changes.

| Limit | The two runs | What fixes the answer | Test |
|---|---|---|---|
| A resumed memory snapshot repeats secrets | The process continues once; or it continues twice, and 2 corrupt signers give each copy another request. Each copy has the same memory and hears only those 2 | P4: it must sign with any 2 other holders, and cannot wait for a third | `copy_of_a_process_repeats_pooled_nonces` |
| Stolen memory defeats a refresh | The node takes part in the refresh; or a thief with its memory does, while the network delays the node | The thief has every secret of the node, so each message that gives the node its new share gives it to the thief | `refresh_uses_the_existing_tls_sessions` |
| One node can report a false status | The key is enabled; or it was enabled, and the node replays its answer from then | A client that hears one node receives equal bytes. Any proof that is fresh needs other nodes' answers, which the SDKs ask for | `response_of_one_node_does_not_prove_the_status` |
| A block's earlier content is no damage | A write never happened; or it did, and the device returns all its blocks as they were before | The disks are equal, and the first run is every ordinary crash | `earlier_content_of_a_page_is_no_damage` |
| An older version signs until it is replaced | No refresh has happened, and 2 holders are down; or 3 holders are restored to before it, and the other 2 are down | P4 in the first run | `restored_version_signs_until_its_replacement` |
| Disks fail just after damage is erased | The other holders keep their disks; or 3 lose them just after their answers | The runs differ only after the decision. V5 demands the erasure in the first | `damage_is_erasable_just_after_three_unnoticed_losses` |
| An interrupted creation keeps its name after 3 replacements | The creation never settled; or a client got the key, 3 holders lost their disks before its row spread, and the other 2 have entries from before they confirmed it: backups, or entries of 0.2.0-alpha.2. Entries and rows are equal | I4 in the second run: a new key would be the name's second | `creation_keeps_its_name_after_three_replacements_whether_or_not_it_was_confirmed` |

## What the arguments do not cover

- **Snapshots.** The argument holds for signing protocols whose safety needs unrepeated randomness, as FROST and both ECDSA protocols do. Deterministic nonces with proofs of their derivation
  [would resist it](bugs/stolen-and-resumed-memory.md). Fresh entropy for each request would leave only the sessions that are open in the snapshot, for one more round trip.
- **Stolen memory.** The argument is about an active thief. New TLS sessions before each refresh would stop one who only records; that [was built and failed](bugs/tls-sessions-outlive-a-refresh.md).
  The window for that thief is 71 minutes. Replacing the node ends both.
- **Status.** A node could relay 3 holders' signatures of a client's nonce. A client that verifies those is an SDK; the limit concerns clients that verify nothing.
- **Earlier content.** A checksum tree would detect a stale page beside a current root. The device can return the root's earlier content too. In both cases the peers repair the share.
- **Older version.** A holder that has heard of the refresh could refuse the older version. With fewer than 3 shares of the refresh and a holder down, the key would then not sign, although 3 holders have one version (P4).
- **Interrupted creation.** Both runs have 3 lost disks and so exceed P7. Keeping the name is a choice of I4 over availability, since no name may repeat. The cluster gives operators no better evidence than the nodes have. Only the records of every client that
  may create the name could, and [an operator record](key-seeds.md#names) would rest on those. Another name needs no such trust. A model review accepted this.

**Second reader** (model review): accepted the first six arguments with these restrictions, and the threat model's argument about a restored majority. The first two hold only for
pooled randomness and for an active thief, and the threat model says so.

## Not such a limit

Three retired nodes with the keys of all 5 former holders can attach a foreign key to a name (`former_holders_attach_no_foreign_key_to_a_name`). Its bytes equal those of a key that was restored
to a retired layout, but a further witness tells them apart: a key from a retired layout could need a record of its existence on the current nodes, or an operator's approval. [That is the rule now](retired-names.md).
