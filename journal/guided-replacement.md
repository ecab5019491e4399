# A replacement with one command per operator, and its report

## Problem

In a trial that followed only the docs, a destroyed disk paged nobody, and its replacement took 10 commands and 3 handovers. A wrong
node ID fenced an intact node. The only evidence of the rebuild came from the audit logs of 12 hosts. The options below were
rejected by reasoning, not by measurement.

## The second operator

| Option | Result |
|---|---|
| `proposal approve --submit --public-key KEY` | The proposal can have further records, so it still needs the question or a digest, and the question shows the key that the operator should get elsewhere |
| A proposal that carries the changes that the approver lacks | Unneeded: whoever submits is online, and merges the nodes' state first |
| **The same `node approve` arguments, with `--from-proposal`** | Chosen. The arguments determine every record, so they are the confirmation |

The status and the errors show only 8 digits of a waiting host's key. With all 64, copying it from there would be easier than reading
the console, and whoever answers at that address would get the node's shares.

The check waits for the host for `--timeout`, because the runbook of 0.1.0 approves directly after the start. Each attempt repeats
the survey, or the check for key loss would use one that is 10 s old.

## The report

One proof over a whole node needs one response with all its records. At about 2 KB of JSON per key, that passes the client's limit of
64 MiB near 30,000 keys, and makes one long job. So a report has parts of 512 keys, each with its own proofs and signature, and the
verifier checks that they cover all key IDs. The price is that a report is no snapshot of one instant.

The approvers come from the verifier's cluster file and not from the node, which makes them a verified fact.

A model review read the proof, the node's side, the verifier and the command, and had no finding. It checked that the weights and
the challenge bind the part, the nonce, the source of the indexes, the adjoining ranges and the permissions.
