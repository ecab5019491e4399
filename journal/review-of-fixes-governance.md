# Model review of the fixes: operator changes and clients

A reviewer that wrote none of the fixes tried to get around T6, T7, P10, L2, V2 and the status in key reads.

## What got through

| Attempt | Result | Fix |
|---|---|---|
| A cancelled destruction, submitted to holders in a partition | They erased their shares; 3 lose the key | A holder waits for a majority of its cell with its state |
| Two offline changes of a client's permissions, from a file that lacks its revocation | The revoked client signed after `cluster sync`, on 5 real nodes | The CLI refuses the offline change |
| A token, repeated while a rotation omits the key's layout | A second key | No creation while a layout is omitted |
| The plan of a destroyed key's creation, repeated by its coordinator | The holders dealt again | Each holder checks the seed |
| `key show` of a key whose disabling a rotation omitted | `enabled`, with a deposit address | The SDK keeps the sender's `disabled` |
| A node that says `enabled` to a Python client whose file disables the key | `enabled` | Python evaluates the operators' records |
| A rotation of 0.1.0 without its new quorum, uploaded as a page before a pull | Applied as the peer's history | Transfers no longer share a staged state |
| An abandoned approval that was proposed last, submitted offline with `--accept-key-loss` | `cluster sync` advised waiting. A replacement that started with that file then spread it, and a healthy node was fenced | The CLI names the refusal; the route is open |

For the second row, a merge rule was considered: a revocation that ties with a grant is final. It would revoke clients of 0.1.0
that were enrolled again after a tie, and a proposal can be submitted without its predecessor.

## What held

- On real nodes: a cancelled destruction and an outdated rotation from an old file, and a rotation to keys that nobody has.
- After the lifting of a layout and an approval, the shares survived 20 minutes and a restart, and an adoption restored the key.
- `operator adopt` of an approval needs `--accept-key-loss` offline, and its approvers see that.
- By reading: a node's status excludes only holder sets that contain it, and a token's key needs the current incarnations of the
  newest layout's holders.
- The tests of statuses, placement and file locks fail when their fixes are removed. The test of a cut link fails only when both
  the link reports and the new request ID after 3 failures are removed, since either suffices.

## What was left open

- A cancellation that only a minority of the cell has stored can lose. In a cell of 5, the majority is 3 holders.
- Sequence numbers do not name their predecessors. Changes that are built on an outdated file and posted without the CLI's check,
  or while only outdated nodes answer, can outrank a revocation. Two offline `key enable` can outrank a `key disable`.
- An SDK that starts from a file after an outdated rotation does not know the omitted fencings and layouts. A corrupt node can
  report `enabled` to a client that has not seen the disabling.

## A second model review, of these fixes and of the links' fixes

| Attempt | Result | Fix |
|---|---|---|
| A rotation that carries a destruction and omits its cancellation, which 3 holders of 7 nodes had missed | All digests were equal, so they erased their shares and lost the key | A node with an omitted key status does not count toward the majority |
| Three grants and enablings from an outdated state, posted to the nodes | They outranked a revocation and a disabling | A restriction adds 1,000,000 to the sequence number |
| An abandoned rotation, submitted to a starting node | It refused its peers' changes, counted them as merged, and served with a disabled key enabled | A pull with a refusal does not count at startup |
| A false `destroyed` in a later page of a listing | It replaced `disabled`, and was resolved to `enabled` | `disabled` stays |

For the second row, a field that names the predecessor was considered. It needs a new format, a second merge rule beside that of 0.1.0,
and both in each SDK. The larger step needs none of these. It does not protect narrowed permissions or the revocations of 0.1.0, so the
CLI still refuses to change permissions offline. docs/internals/threat-model.md lists what remains.
