# The manual has the steps, and the reference has the rules

## Problem

A model review of the docs found that a newcomer could not read them. The 7 task pages had 12,000 words, of which the runbook had 4,200.
They put rare cases between daily steps, used terms such as "fences" and "omitted" without a definition, and packed several conditions into one sentence.
The co-signer's only example ran on a development cluster, and the systemd installation was in the configuration reference.

## Options

| Option | Result |
|---|---|
| Keep the pages, and only expand their sentences | Not tried: it would lengthen pages that already exceeded the goal of 10,000 words |
| A self-contained example on `local up` in each page | Rejected: that cluster has both operator keys in one directory, so it hides the approvals that an operator must learn |
| One shell session from deployment to troubleshooting, with the rules in `docs/reference` | Chosen: 10 pages with 8,900 words, and 5 reference pages for what they leave out |

The cost of the choice is that a page's commands need the variables and nodes of the deployment page. Import and backup still use `local up`.

## Checks

- A script compared the shell lines of the old and the new pages. All but 2 are unchanged. Those 2 now skip the retired node, because the power cut follows the retirement.
- `cli/docs.rs` executes the pages in one session, in about 92 s on 2 cores. It now includes the withdrawal, which replaces a Python test, and a second test executes the README's example.
- The systemd block is not executed. Its order of steps, in which nodes start before their approval and restart with the new cluster file, was run once with plain processes.

## A wrong guess

The protocol page said that every peer is unsynchronized "when the omitted changes differ". The first rewrite read that as a difference between two nodes.
`invalidate_unreadable_inventories` shows that it means a change of the node's own set. Check a compressed sentence against the code before you expand it.

## A first use by a model tester

A model tester had only the README, the manual and the program, and used its own names, addresses and amounts. It needed no `--help`.
All processes ran on one machine, with a directory for each host and person, so the systemd section stays untested.

| Task | Result |
|---|---|
| Deploy 8 nodes in 3 zones, with 4 operators who pass proposal files | Succeeded, after the first two errors below |
| Withdraw under limits and a 2-of-2 approval | Succeeded. `eth-account` decoded the expected sender, recipient and amount from both transactions |
| Exceed or bypass the limits with the wallet's client key | Refused: both amount limits, another recipient, call data, a raw digest, a child key, another namespace, an approval and a policy change |
| Destroy a disk and its sealing key, and replace the node | Succeeded. The node repaired 28 shares, and signed while 2 other holders were stopped |
| Run the Python example | Failed: the page did not say how to get the SDK, and the example had 4 undefined names |

The manual now covers these gaps:

| Gap | What happened |
|---|---|
| Only the submitter's `cluster.json` gets the first nodes | The other operator's `cluster status` failed with `lists no nodes`. The rehearsal hides this, because its operators share one file |
| A data directory that already exists needs mode 700 | `node init` accepted mode 755, and `node preflight` then failed. The node ran anyway |
| `logged_by` can be empty | `audit query` showed no node for a signature that was about a second old |
| `--watch` can end while the node is `not ready` | The tester could not tell whether the replacement had finished |
| `audit.expected_events_per_second`, the operators' threshold, the choice of node IDs and the base of relative paths | Unexplained; the tester omitted the first two and guessed the others |
| `eip155:`, `threshold`, the amount that `max_fee` limits, and what `--init` does | Guessed correctly |

The new Python example was run once, after the shell blocks of the first two pages, with a debug build of the native module. No test executes it.
