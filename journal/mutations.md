# Mutations: evidence that the tests can fail

## Problem

Each of the 31 rules in [guarantees.md](../docs/internals/guarantees.md) has a test, but a test that was never seen to fail proves
little. `mutations/` therefore has patches that remove or weaken a rule, each with the one test that must then fail.

The patches are written for the rules. Generated mutants were not tried: the losses that matter, such as erasing a share one
round early, take edits in several places. Naming one test keeps a full run to one incremental build per patch.

## Tokens instead of patches

The mutations began as patches without context, which needed 44 edits in 23 of 180 commits. Each now names a function and tokens
in it. A script converted all 249, and checked that each yields the tokens that its patch did. The restructuring of signing and
recovery, with the changes beside it, then broke 9; a trial of that restructuring had broken 45 patches.

Switches in the source would be faster to run, but would put code such as `send-unblinded-contribution` into the product.

I guessed that `opt-level=1` would be faster, since its tests are. Compilation dominates unless all mutations run, which I did not
compare. Both levels ran at the same time, once, on a loaded machine:

| Level | First build and 1 mutation, CPU s | 3 further mutations, CPU s | Disk per job, MB |
|---|---|---|---|
| 0 (chosen) | 101 | 36 | 639 |
| 1 | 269 | 87 | up to 1,800, shared dependencies included |

## Full runs

`mutations/run --jobs 2`, on a loaded machine:

| Commit | Killed | Survivor | Cause and fix |
|---|---|---|---|
| 3aa67d1 | 99 of 100 | R6 `skip-denied-settled-version` | Its test had only an unsettled version, so nothing checked that denials cannot skip a settled one. Added `settled_version_is_not_skipped_after_two_denials` |
| 6f3bbac | 108 of 109 | S3 `keep-setup-after-failed-check` | Its test needs 8 threads to race. They did in the first run and not in the second. The manifest now names a deterministic unit test |
| d264049 | 111 of 111 | none | |
| 9a9a389 | 413 of 415 | R4 `copy-range-to-helper-in-scan`; R6 `count-inventories-of-successive-processes` | The first sent its copy to a node that the test restarts, probably before the link was up. With another recipient, the scan reported 528 leaks. The second is open |

Later mechanisms made two mutations survive, since each covered its test's scenario a second time. Holders now wait for the cell of an intermediate layout, so `layout-without-retirements`
needs a test that drains that cell. Former holders now announce a restored key, so `ignore-retired-layouts-in-lookups` needs one that drops their messages.

Two guesses were wrong. `--quick` only shows that a patch applies and that its test exists, not that the test fails. And one
successful kill does not show that a test kills reliably.

## 686 mutations in one build

After a149739e, `mutations/run` had not finished its baseline in 12 minutes on a shared machine. A script, which is not in the repository, therefore copied each mutated function body
into a scratch tree, behind a test of an environment variable. One build then served 642 mutations, whose tests took 14 minutes with 3 jobs. Each test first passed without its mutation.
A constant was shadowed in the functions of its file, which misses its uses in other files. Nine mutations were applied as usual, up to 5 unrelated ones in one build.

All 686 ran, and each is now killed. Most ran only at a149739e, and the others at later commits up to 71357b71. No product bug was found, but **5 did not compile and 27 survived**:

| Count | Cause | Repair |
|---|---|---|
| 2 | The entry node never asked the lying holders, so the test of P8 checked nothing | The first 2 answers to each request lie, and the test counts them |
| 7 | The catalog, or another wait, hid the rule of a recovery or a retirement | The tests drop the catalog's messages, last longer or use replaced nodes |
| 4 | The test did not reach the rule: a state without nodes, a replayed plan with a new time, too few steps of a batch, and a bound of 12 for values of 8 and 11 | Corrected or stricter tests |
| 4 | No test depended on the rule | New tests; 2 of them are unit tests of the VOLE pool |
| 4 | Another test detects the mutation | It names that test |
| 2 | Other code now makes the decision | The mutation edits that code |
| 4 | Further guards have the same effect | The mutation removes them too |

The last 6 leave gaps. No mutation shows that a test depends on `has_announced_fault` or `may_be_saturated`. No test was found that fails if only one of these guards goes:
`erase_voles` after a suspension, the last condition of `scan_keys`, or the check of the node's state in `is_key_destroyed`. [Each has one now](restored-checks.md).

`--quick` passed throughout, because a replacement can name a field that no longer exists. Generating the switches in `mutations/run` would make a full run cheap enough for each release.

## 743 mutations at a5e72c22

`mutations/run` ran in two parts at once, with 3 jobs each, for about 85 minutes on a loaded machine. **733 were killed and 10 survived**; all compiled. No survivor showed a product bug.

| Survivor | Cause | Repair |
|---|---|---|
| R11 `query-keys-while-every-page-is-late` | An early return on `is_link_behind` decides first | The mutation makes that variable false |
| T8 `finish-destruction-unasked` | A locked destruction has its own check | The mutation edits that check, and the new `deliver-destruction-unasked` the other |
| T10 `save-uncommitted-download` | A client no longer takes an uncommitted change from one node | A new test with 3 nodes |
| R8 `announce-gap-for-silent-holders` | The test's keys are suspended, and the mutation only affects tasks | It names a test with unsettled versions, which stay tasks |
| R6 `count-lost-share-as-erased` | The test's key is suspended, so no round follows its destruction | It names a test whose key stays a task |
| R8 `keep-outdated-completion` | The restored holder learns of the key anyway, probably from the catalog, and is blocked on it | It names a test without keys |
| L4 `count-keys-before-recovery` | By reading: the unfinished handover also withholds the count | A new test without a handover |
| D2 `ignore-changed-identity` | By reading: the first write raises the directory format, which watches the file too | A new test of a reopened directory |
| T4 `await-no-other-audit-log` | By reading: the holders with working logs were signers | A new test with one that does not sign |
| R10 `never-probe-the-audit-log` | A creation logs `dealt`, so the log fails without the probe | A unit test of the probe. The old edit is now `request-no-audit-probe`, whose test also fails a vote, which has no event |

A build without suspensions confirmed both causes that name them: each old test then passed without its mutation, and failed with it.
An operator change cannot replace the creation in the last test, because it has an event too.

Of the mutations that later commits affect, 140 of the simulator's ran again at 5a64b7db, and all were killed.

## The simulator and the known key losses

The three protocol variants that lose a key in the abstract model, and a fourth, each fail a directed test. The random
simulator also finds all four; [simulation.md](../docs/internals/simulation.md#results) has the counts, from commit 9f43e5d. Erasing on
the commit acknowledgements is the hardest to find, so the 300 seeds of `cargo test` would miss it without its directed test.

## Limits

A rule with several clauses has patches for its main ones only. No patch covers the Python SDK.
