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
