# The simulator, and what it found

## Problem

The three settlement rounds and rule R6 had been checked only in an abstract model, without Byzantine
holders, moves or restarts of the whole cluster. The protocol code had no test at node level. The
simulator was written by a model that had not written that code, with checks taken from the promises.
All timings here come from a shared 32-core machine, often with a load average above 100.

## Design choices

**The adversary looks ahead.** The obvious adversary destroys a random disk when the reports allow it.
It finds a false `recovered` only if it then picks the right 2 disks, before the node corrects itself.
Ours examines all permitted sets of disks after every write and report, with bit masks, and destroys
one only if that loses a key. This costs little, because a version with enough copies ends the search
at once. The obvious one was not built, so there is no measured comparison. Random losses at the instant
of a report remain, since the deep states need several completed recoveries.

**Each seed enables a random subset of the faults.** We expected that with all faults on, a refresh would
rarely reach its later rounds. That was not measured.

**Cost.** A seed takes 8 to 9 ms of CPU with the stand-in group:
2,900 events and 12 s of virtual time. The profile is flat, with `memmove` first at 7%, so nothing was
optimized. Only 5% of the seeds wait for the 60 s timeout of prepared shares, and about 1% have faults
that last minutes.

**Bias.** The first generator already stalled a round and lost disks during the stall. It found the three
known key losses in 10,000 seeds, but not the one from counting denials of unrecovered holders.

| Generator | Key losses with `count-denials-of-unrecovered-holders` |
|---|---|
| stalled rounds, and a further loss at each report | 0 in 10,000 |
| also overlapping recoveries, stale answers and later settle certificates | 0 in 30,000 |
| also a restored backup as the first, slowest loss, and more stalls of the settle certificate | 4 in 30,000 |

The last step came from writing the schedule down as a directed test first, and multiplying the
probabilities of its steps.

## A flaw in the design

R6 called a key recovered once 3 other holders had been heard. They are not heard at one instant.
Node X is blank. It hears A while A is blank too; A recovers. B is lost, and X hears B; B recovers. C is
lost, and X hears C. At most 2 holders were ever unrecovered, none of the 3 listed the key, and X reports
it recovered without a share. Two more losses destroy the key. It took 3 of 200,000 seeds, with blank
disks and with restored backups.

Only the last option was built.

| Option | Assessment |
|---|---|
| Count only peers that have recovered | Deadlocks after a restart of the whole cluster. |
| Compare the peers' uptimes | Makes the safety of a share depend on clocks. |
| Always pull every inventory twice | Slows every rebuild, for a rare case. |
| **Chosen:** a page of an unrecovered peer is provisional, and any new peer process voids it | The 3 processes then ran at one instant, at which at most one was unrecovered. A normal rebuild sends no further message. |

Answers to queries must likewise come from one round. The price is that a peer which restarts faster than
a pull takes can delay `recovered` after a restart of the whole cluster. Signing does not wait for that.

## Bugs in the code

Each has a test in `crates/keymend-sim/tests/rules/regressions.rs`. Each test was seen to fail with its fix
removed. The counts are of seeds with the symptom; one to three of them were traced.

| Rule | Bug | Seeds | Fix |
|---|---|---|---|
| P7 | A node with only a forwarding record reported `moved` without hearing anybody, although a later layout had made it a holder. | 1 in 20,000 | It is `pending` until 3 holders are heard. |
| V3, L4 | A committed version whose holder was dead and drained was retried forever, and did not prevent the retirement of its layout. | 1 in 20,000 | It is superseded, and counts as awaiting a move. |
| R8 | With one silent peer, blank nodes waited for each other forever. | 52 in 20,000 | One unheard peer never delays completion. |
| P8 | One holder's final error ended a forwarded refresh. | 3 in 1,000 | It takes 3 holders. |
| L2 | A creation in an old layout finished after its retry in a new one: two keys. | 1 in 60,000 | A recipient checks the layout again before it stores. |
| L2 | Recipients prepared a creation while the old layout's holders were still being asked. A retry then finished it despite their refusal: two keys. | 3 in 200,000 | They are asked first. |
| V2 | A repeated refresh was confirmed from one node's settle certificate. | 3 in 200,000 | It goes through settlement. |
| S7 | A lookup that outlasted a move and a retirement got `key_not_found`. | 1 in 200,000 | A change of cluster state makes it retryable. |
| P4 | New holders did not sign until a move settled, even with the old holders down. | 2 in 30,000, on a mutated build | A committed version above 1 signs. |
| T2 | A late first heartbeat of an ended process raised the alarm for a duplicate incarnation. | 10 in 60,000 | An older link does not count as a new process. |
| V3 | A removed holder counted as silent, and its last answer kept a key `blocked` forever. | 2 in 200,000 | It counts as having no shares. |
| R6 | A node restored from before a layout change kept claiming a finished recovery after it learned of new peers. | by reading a trace | New cell peers reopen it. |
| V2 | Late acknowledgements of one settle certificate confirmed another, which had a corrupt holder's invalid signature. | 1 in 1,000,000 | The driver verifies a certificate that it has not stored. |
| R6 | Answers from before and after a move made a key `unrecoverable` for one round. | 1 in 1,000,000 | A round that finds a new version cannot conclude that. |
| V3, P6 | A new holder missed the settle certificate. The departing holders repeated the move, and each prepared share restarted its stall timeout, so it never asked. | 1 in 50,000 | The timeout runs from the commit. |

The last one came from 50,000 seeds after a change to the node's random generator; its test is in `moves.rs`.
A clean million therefore does not show that no rarer failure exists. The two before it came from the first run of 1,000,000 seeds. The second run, at the commit "Verify a settle
certificate before it reaches a client", had no failure.

After the last fix, no seed failed in 0..200,000 at commit 6f3bbac, in 1,000,000..1,300,000 at 5c79769, or in
2,000,000..2,100,000 at d264049.

The first directed test also showed that a coordinator with only the old version of a moved key failed
a signing request instead of forwarding it.

## The cost of a seed

The checks read each key's report after every input, and each report selects the key's holders. That selection always used 64 lanes, and took 28% of the samples.
With 8 or 16 lanes for a small cell it takes 4%. Seeds 1 to 199 took 20.8, 26.6 and 25.3 CPU seconds before, and 19.6, 19.5 and 19.6 after, alternately on a loaded Ice Lake machine.
The rest is flat: the nodes take 42%, the reports 18% and the invariants 14%. Checking only after some inputs would be faster, but would miss a false report that lasts for one event.

## Wrong guesses

- Of the 19 failures in the first 1,000 seeds, 11 were the simulator's: it had submitted a change to no node.
- 18 of the first 19 key losses did not survive two corrections of the simulator. A delayed restore hit a disk
  that had been replaced meanwhile. And a node that has not learned of a layout says that it needs no share;
  the adversary now accepts that only from a node that knows every active layout, as the CLI does.
- The third failure of the first million was the simulator's too. A zombie helped to create a key, and the
  adversary did not count its disk as lost.
- The test of 300 fixed seeds first required states that occur in 2% of the seeds, and failed after unrelated
  changes. It now runs up to 1,200 seeds, until it has seen the same states.
- Two directed key-loss tests first passed with their mutation applied. In one, a repeated settle certificate
  slipped past the hook. A test that was never seen to fail proves little.

## Left as it is

Two nodes that are dead for good, together with 3 blank or recovering ones, keep those from completing
(R8) and so prevent the retirement of the layout: 36 of 40,000 seeds. That is truthful, since a key on exactly
those 5 would be undiscovered. Replacing the dead nodes with blank ones ends it, and the simulated operators
do so after 25 s.

## The long run at `a056165`

Of 924,000 new seeds, 3 failed. Seed 2652782 reported a lost key, which was an error of the checker. The restored backup of a fenced
incarnation helped to create the key and was then replaced. The checker did not count that node as unrecovered, although it
reported the key as `pending`, and destroyed 2 more disks. Three at once are outside P7. The checker now treats that backup like a
zombie. We left the other two open, and guessed that both checks came too early. That was true only of 2378002, whose
delayed frames opened sessions after the timeout had started. Seed 2162167 was a retirement that lost a key.
