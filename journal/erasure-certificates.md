# An erasure leaves a certificate (T7)

**Problem.** A holder erased a destroyed key once all holders had confirmed the destruction, and kept no trace. If a holder died before the others had all erased, the remaining disks
equalled those after 2 losses and an unseen cancellation. Treating that as an erasure [lost a key](bugs/lost-share-counted-as-erased.md). Treating it as a loss
[blocked replacements](bugs/pending-erasure-blocks-a-replacement.md) and [retirements](bugs/partly-erased-key-blocked-a-retirement.md).

## Rules

1. A holder signs (key ID, sequence number of the destruction) once `can_erase_key` holds: the condition under which it used to erase. It does so with or without a share.
2. The votes of 3 holders in one layout are a certificate. It is **in force** on a node while that destruction wins in the node's cluster state.
3. A holder erases only with a certificate in force **and** its own present `can_erase_key`. One write replaces the entry with the certificate.
4. A certificate alone **suspends** the entry. The keyring shows no entry, no task opens, and a query is answered with the certificate. The shares stay on disk beside it.
   If the destruction stops winning, the entry returns, and the node compares the key with its holders.
5. Every holder that lacks the certificate of a destroyed key asks the others, with a backoff up to 16 s. Without one, the key is treated like a disabled one.

Rule 4 is in the keyring, so inventories, listings, moves, holder counts and guards need no rule of their own.

## Argument

- **Nothing is erased that was kept before.** Rule 3 adds a condition to the old one. Two corrupt holders can withhold a certificate with one correct vote, and show it after a cancellation.
  A holder that missed the cancellation then suspends its entry, but lacks the confirmation of the holder that has it, and erases nothing.
- **A key loses its protection no earlier than before.** One of 3 signers is correct. When it voted, every correct holder and a majority of its cell had the destruction, with its waiting period
  ended and no cancellation. It would then have erased its share, and `key enable` is refused from that time. So suppressing repairs and guards goes no further than T7 did.
- **A suspended entry is never changed.** `write_entry` refuses every change while a certificate is in force, because its owner decided without seeing the entry. Only the erasure replaces it.
- **A suspended holder denies nothing.** It sends no view, so no peer counts it as lacking a share (R6, V3). Its inventory omits the key, which only concerns a key whose protection has ended.
  A peer with the cancellation sends another state tag, so the holder resumes the entry before it handles that peer's frame (T3).
- **Every correct holder has its share or the certificate,** unless it has lost its disk and not yet recovered. The erasure and the certificate are one atomic write.
- **No clock.** Whether a certificate is in force depends on no time, and not on whether the node serves. An erasure still needs the node's own clock, and those of all holders.
- **It ends.** If all holders of the active layouts are correct and reachable, each votes, and the newest layout has 5 holders that are not removed. A corrupt holder could already delay an erasure.
- **D1.** A new record supersedes a damaged one of its key, which can be a share. A node with damage therefore stores a certificate only in the write that erases.

## Limits

Later fixes changed the first limit and rule 1: [whose votes count](bugs/non-holders-certified-an-erasure.md), [the holders' own count of the period](bugs/erasure-without-a-waiting-period.md),
and [a cancellation after `key destroy`](bugs/cancellation-was-refused-while-the-shares-existed.md).

- A certificate of any known layout counts, and so do fenced incarnations, as in a settle certificate. Three stolen keys of one retired holder set can therefore suspend a key that the operators
  have destroyed, while a cancellation is under way. They erase nothing.
- A key that 0.2.0-alpha.3 erased gets its certificate once all its holders run the new release together. Until then, a restored share of it beside a dead holder looks like a lost key.
- A holder keeps about 350 bytes for each destroyed key for good. The cluster state has a record of each anyway.

## Measured

Twelve real nodes destroy 100 keys, and lose 2 disks 0 to 3 s later. With 0.2.0-alpha.3, `node approve` then called 6 to 24 keys lost in 5 of 9 runs. With certificates, it needed no option in 17 of 17.
In the simulator, a node that is restored from before 300 destructions, beside a dead holder, adds less than 10% to a peer's idle traffic.

## What failed

- The first version asked its holders about every key whose cancellation arrived, also after its own erasure. A repeated creation then got a retryable error for a moment, instead of its final one.
- With the new step of all clocks, one of 10,000 seeds lost a key without any destruction. A rotation had omitted all layouts of a restored node, which then reported a key with a prepared share as `recovered`
  without hearing any holder (`prepared_share_in_an_omitted_layout_is_not_recovered`).

## Options

| Option | Result |
|---|---|
| An unsigned mark in place of the entry | Not built. One corrupt holder's mark would stop the repair of a key whose destruction is cancelled |
| Erase on the certificate alone | Rejected: see the first point of the argument |
| A rule in each subsystem that reads entries | Not built. A restored node's inventories would differ from its peers' until it can erase |
| The certificate as a field of a view | Not built. A blank node has no task for a key that nobody lists, so it would never inherit the certificate |
