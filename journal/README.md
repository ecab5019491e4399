# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are those of its own commit.
[bugs/](bugs) has one file per bug, fixed or open.

- [Curve arithmetic with ADX](adx-arithmetic.md)
- [Anonymous HTTP traffic](anonymous-traffic.md)
- [Audit events that were lost or went unnoticed](audit-event-loss.md)
- [Evidence in the audit log](audit-evidence.md)
- [One sync per signature, in a ring](audit-ring.md)
- [The audit volume](audit-volume.md)
- [The wait for the audit log runs in `Node`](audit-wait-in-node.md)
- [Baselines](baselines.md)
- [Bulk creation must create the requested number of keys](bulk-creation.md)
- [The catalog's files: a log and sorted shards instead of redb](catalog-files.md)
- [Weights of cells](cell-weights.md)
- [A certified log in front of the merge](certified-log.md)
- [An overload that the nodes cannot see](client-admission.md)
- [Hedging and reachability in the SDK](client-hedging.md)
- [Client routing and batches](client-routing.md)
- [The backlog after a restart of all nodes](cluster-restart.md)
- [Cluster state is a growing set of signed JSON texts](cluster-state.md)
- [One check for both VOLE inputs](combined-input-check.md)
- [Combining the single requests of a busy client](combined-requests.md)
- [The time that each command takes](command-latency.md)
- [Commit acknowledgements are unpredictable tokens, not boot IDs or signatures](commit-acknowledgements.md)
- [The commitment round of a creation](commitment-round.md)
- [CI in 15 minutes](concurrent-ci.md)
- [Which node coordinates a signature](coordinator-choice.md)
- [Whole transactions and the co-signer](cosigner.md)
- [What the fixes of 0.2.0-alpha.5 cost](cost-of-alpha-5-fixes.md)
- [What the catalog, the log and the other new mechanisms cost](cost-of-catalog-and-log.md)
- [What the fixes of signing and of the audit log cost](cost-of-signing-fixes.md)
- [Creation around nodes that cannot deal](creation-placement.md)
- [Creation tokens after a layout change](creation-tokens.md)
- [Curve arithmetic for Schnorr signing, dealing and repair](curve-arithmetic.md)
- [A bulk creation shares its packets and commits](dealing-batches.md)
- [Slow and lossy nodes on one machine](degraded-nodes.md)
- [Late calls beside a distant zone](distant-zone.md)
- [The speed of threshold ECDSA](ecdsa-speed.md)
- [Deposit addresses on Solana while a zone is down](ed25519-derivation.md)
- [Fresh entropy for every secret](entropy.md)
- [An erasure leaves a certificate (T7)](erasure-certificates.md)
- [The event loop: threads, wake-ups and the allocator](event-loop.md)
- [The guard of a fencing, and salvage](fencing-guard.md)
- [The final check of 0.2.0-alpha.5](final-check.md)
- [ECDSA with five holders](five-holders.md)
- [Many clients beside a flapping zone](flapping-zone-and-many-clients.md)
- [Flow control on slow links](flow-control.md)
- [Fuzz targets, file variants and format fixtures](fuzzing-and-fixtures.md)
- [The KMS gateway](gateway.md)
- [Profiles of growth and of operator changes](growth-profiles.md)
- [Growth under load, and 1,000 nodes](growth.md)
- [A replacement with one command per operator, and its report](guided-replacement.md)
- [The scenario harness](harness.md)
- [Health reports: a node's own faults, and one definition of a verified holder](health-reports.md)
- [When a coordinator hedges](hedging.md)
- [One hot key on several cores](hot-key.md)
- [Import and backup](import-and-backup.md)
- [The catalog of keys](key-catalog.md)
- [Listing keys without a directory](key-listing.md)
- [Seeds of imported and named keys](key-seeds.md)
- [The status in every read of a key](key-status-reads.md)
- [One verdict about a key](key-verdict.md)
- [Known-answer transcripts](known-answer-transcripts.md)
- [A large catalog is copied in large pages](large-catalog-pages.md)
- [A million shares per node](large-stores.md)
- [Planning and watching a layout change](layout-changes.md)
- [Limits that no design within the promises closes](limits-of-any-design.md)
- [Boot IDs, renewal and formats of links](links.md)
- [A history of 100,000 changes](long-history.md)
- [What a cluster file may deliver after a restore](lost-changes.md)
- [The manual has the steps, and the reference has the rules](manual.md)
- [Many clients](many-clients.md)
- [The margin beside a failed zone: results of 0.2.0-alpha.5](margin-results.md)
- [Routing and hedging by measured response times](measured-response-times.md)
- [Two general rules for ties and omitted changes](merge-rules.md)
- [The missed targets of cost and latency](missed-cost-targets.md)
- [Model review of the cryptography, the store and the peer protocol](model-review.md)
- [Mutations: evidence that the tests can fail](mutations.md)
- [One check for a change on every route](one-check-for-every-route.md)
- [The submitter's side of a commit](operator-library.md)
- [Version numbers are times (V7)](ordered-versions.md)
- [Requests without a quorum, and backlogs](outages.md)
- [Outdated proposals: ties, omitted changes and old rotations](outdated-proposals.md)
- [Queues and hedges under overload](overload.md)
- [One client's overload, and the bulk window](bulk-window.md)
- [Gains of a few percent, measured with paired clusters](paired-clusters.md)
- [Peer transport](peer-transport.md)
- [Curve arithmetic without AVX-512 IFMA](portable-arithmetic.md)
- [Checks that could not fail](power-loss.md)
- [Secrets in the memory of the process](process-memory.md)
- [The independent check of the promises](promise-check.md)
- [What the simulator finds of the recovery bugs](recovery-invariants.md)
- [Checks that had been weakened](restored-checks.md)
- [Stated limits that a design might close](stated-limits.md)
- [Less work for three ECDSA holders](three-holder-cost.md)
- [The promises that safety fixes had weakened](weakened-promises.md)
- [The Python SDK as a binding](python-binding.md)
- [Rebuilding by ranges of keys](range-repair.md)
- [The CPU cost of a rebuild](rebuild-cost.md)
- [One state machine for the recovery](recovery-tracker.md)
- [A hot key across regions 60 ms apart](regions.md)
- [Quotas for peers in recovery](repair-quotas.md)
- [Changing the sealing key (D4)](reseal.md)
- [Named keys from retired layouts](retired-names.md)
- [The simulator's changed tests and exceptions](review-of-changed-simulator-tests.md)
- [Review of the tests that changed between 42ad64d7 and 00e46ed1](review-of-changed-tests.md)
- [Review of the tests that changed between 00e46ed1 and a7b795db](review-of-last-changed-tests.md)
- [Model review of five-holder ECDSA, the VOLE pool and the base-16 VOLE](review-of-compact-ecdsa.md)
- [Model review of the fixes: dealing and secrets](review-of-fixes-dealing.md)
- [Model review of the fixes: operator changes and clients](review-of-fixes-governance.md)
- [Model review: the harness's checks, and the fixes from the simulator](review-of-fixes-harness.md)
- [Model review: the second fixes of health and the reconciler](review-of-fixes-health-again.md)
- [Review of the fixes: audit log, process and health](review-of-fixes-health.md)
- [Model review of startup, state pages, links and the simulator's checks](review-of-fixes-links.md)
- [Model review of the second round of fixes](review-of-fixes-second.md)
- [A model review of the share store, the fencing guard and salvage](review-of-fixes-store.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Defaults that could lose data or give a wrong result](safe-defaults.md)
- [Safety checks that stopped signing](safety-and-availability.md)
- [What broke at each size](scaling.md)
- [Scheduled refresh](scheduled-refresh.md)
- [The SDK in virtual time](sdk-in-virtual-time.md)
- [The main job on separate machines](separate-machines.md)
- [Where the main job's time goes](time-breakdown.md)
- [Memory per share](share-memory.md)
- [Share store: a slot file instead of redb](share-store.md)
- [Co-signers, freezes and operator keys](signing-control.md)
- [The CPU time of a signature outside the audit log](signing-cpu.md)
- [Congestion, restarts and the choice of the ECDSA protocol](signing-congestion.md)
- [The signing planner on measured response times](signing-planner.md)
- [Tiny limits and operators' mistakes in the simulator](simulated-limits.md)
- [The simulator, and what it found](simulation.md)
- [Versions that outlive their purpose](stale-versions.md)
- [What a starting node waits for](starting-nodes.md)
- [Cluster state in pages](state-pages.md)
- [Suspected wrong answers that needed no further fix](status-leads.md)
- [Damage, changed files and torn sectors](store-damage.md)
- [Stranded creations, and the simulator's exceptions](stranded-creations.md)
- [Submission signatures and release compatibility](submissions-and-releases.md)
- [Subsystems with their own state](subsystems.md)
- [The capacity of three ECDSA holders](three-holder-capacity.md)
- [Checking the vector arithmetic](vector-arithmetic-checks.md)
- [AES in the base-16 VOLE](vole-aes.md)
- [Pools of VOLEs, and the base-16 VOLE](vole-pool.md)
- [Seeded tests of the gateway and the co-signer](withdrawal-models.md)
- [When the event loop paces its writes, and how long background threads delay it](write-pacing.md)
- [Zone faults on real processes](zone-faults.md)
- [Late requests while a zone returns](zone-loss.md)
- [A returning zone's way to readiness](zone-readiness.md)
- [The return of a zone](zone-return.md)
