# Tiny limits and operators' mistakes in the simulator

## Problem

A seed had about 5 keys, and every capacity was a constant of some hundreds or more. So no queue filled and no inventory had
a second page in any of 924,000 seeds, although that is the state of a real rebuild. No counter was compared with what it
counts. Operators were never wrong, and the check of the commitment alarm accepted any suspect.

## Options

| Option | Result |
|---|---|
| Seeds with thousands of keys | Not built. A seed would take about as long as a thousand take now |
| Tiny limits in every seed | Not built. The races that need a quick repair would become rarer |
| Tiny limits in half of the seeds, each with a probability of 0.1, 0.3 or 1 | Chosen. A failure with few tiny limits names its cause |

## What it found

Each has a directed test. The rate is that of the run in which it first appeared.

| Fault | Seeds | Needed |
|---|---|---|
| A helper that lies once makes the alarm name only an honest helper | 8 of 3,000 | the stricter check |
| Participations of failed dealings fill a peer's quota, and each retry fills it again | 19 of 30,000 | a tiny limit |
| A late answer without the record raises the commitment alarm among honest nodes | 1 of 30,000 | a slow helper |
| A retirement loses keys: a status has the digest of the stored state and the count of the one in memory | 1 of 8,000 | an outdated rotation |
| Holders with an omitted approval count as removed, so a key is `recovered` or `unrecoverable` unheard | 1 of 40,000 | an outdated rotation |
| A certificate that names an omitted change accuses its sender | 4 of 40,000 | an outdated rotation |
| Requesters repeat what busy helpers still have queued, without end | 3 of 360,000 | a slow helper |
| A key that cannot settle keeps the task limit, or every tick, from the others | 6 of 360,000 | a tiny limit |
| A listing that spans a retirement, or runs while a layout is omitted, lacks keys | 3 of 360,000; 1 of 960,000 | listings |
| A key is `recovered` although its peers list it in a layout that the node lacks | 1 of 360,000; 5 of 960,000; 1 of 1,600,000 | an outdated rotation |
| A holder that is removed during a round makes a key that has moved `unrecoverable` | 1 of 960,000 | an early retirement |
| A creation with one share and one dead holder blocks a retirement for good | 1 of 960,000 | a dead node |
| A move that was prepared for an omitted layout settles above a confirmed refresh | 1 of 1,700,000 | an outdated rotation |
| A node whose version is in no layout that it knows needs to hear nobody | 3 of 2,000,000 | a restored backup |
| `task_counts` misses a change of a task | 1 of 960,000 | the invariants |

## Wrong guesses

- We expected the tiny limits to find most. The outdated rotation found more, and all of the losses. It is the only event that
  takes something out of a node's cluster state, and much code assumed that the state only grows.
- The unknown layout took three fixes. The first pulled an inventory again after the adoption, which left a restored backup
  `recovered` until then. The second counted the peer as unheard, which missed a layout that disappears after the pull. The
  third voids every inventory when the set of omitted changes differs.
- For the busy helpers, serving the newest request first would have inverted the repair order (R9), and a longer timeout would
  have slowed the reaction to a silent helper. The requester now tries the other sets as before, and only then keeps waiting.
- One stuck seed looked like a fault of the gossip. All nodes had lost power before storing an approval, so the abandoned one was
  rightly the current one. The adversary now posts it only after the real one is stored.

## Errors of the checks

Four of these corrections weakened a check too much; [stranded-creations.md](stranded-creations.md) has their replacements.

| Failure | Correction |
|---|---|
| A key did not converge after it had used up a limit of 4 versions | Such a seed restarts its nodes with the real limit |
| No node served, so the operators submitted their changes to none | They then submit them to any running node |
| A blank node stayed unapproved while half of all nodes were down, since every link between the cells ended at a stopped one | A node must serve only once the operators' state has reached its cell. The CLI delivers to every node |
| V2 counted only holders of a version, although a forwarding record stores the certificate too | It counts both |
| A key was created by 2 Byzantine holders and a replaced one, which P7 does not cover | Such a key does not count as confirmed |

## Left as it is

A creation with 2 shares, 2 holders that lack it and a dead one cannot be decided: the 2 could be lying. It blocks a retirement
until the dead node is replaced, which the simulated operators then do.
