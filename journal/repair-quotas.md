# Quotas for peers in recovery

## Problem

Every queue of the reconciler was bounded, but shared. A model review and directed tests showed what corrupt peers could do
within those bounds:

- One node filled a helper's queue, and the helper then refused everybody.
- Two peers listed or suggested invented keys and answered no query. Each such task held a slot of the window for 800 ms and
  was retried within 2 s. With low key IDs they preceded every real key.
- Such a key has only 2 honest holders, so it never gets 3 answers. It stayed `blocked`, and the recovery never completed.
- One peer that repeated a false listing of a real key voided the result of every round, so the key stayed `pending`. This one
  appeared only when the test for the previous item failed.

## Options

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Helper queue | Round-robin, and eviction from the longest queue | A fixed quota per requester: the total would grow with the cluster |
| Window | A quarter per source, until 3 listings or a certificate confirm the key | A last priority class: honest unconfirmed keys would wait behind 200,000 invented ones |
| Completion | A listing is refuted when no certificate appears and 2 holders lack the version; the task stays open but does not count | Closing the task reports `recovered` after 2 answers, which R6 forbids. Certificates in listings would add about 400 bytes to each of a rebuild's 25,000 listings |
| A stream of new inventions | After 8 refuted listings, all of that incarnation count as refuted | Ignoring that peer's listings: a wrongly refuted honest peer would hide keys while it counts as heard |

An honest listing can be refuted only if its sender falls silent and 2 more holders lack the version. Even then the key is
still repaired, and 3 listings always count. No alarm is raised, because it could name an honest node.

A listing now keeps only its highest version, so its size no longer depends on the peer's input.

## Wrong guess

The limit was first 32. One peer can stretch each false listing to 3 s by prolonging its pull, so that allowed about 100 s of
incomplete recovery.

## Left

Two corrupt holders of a real key still block its repair by silence, and so the recovery; that is truthful. Invented keys
show as `blocked` until the peers answer or the node restarts.
