# Model review of the second round of fixes

A model that wrote none of the code reviewed the fixes for outdated proposals, the store, second keys, rollbacks and weakened checks
(T8, T10, L2, D1, D2, C1 to C3). It compared them with the faults found in 04cd142, and was no open search.

## The earlier faults, on real nodes

One run of each, at 04cd142 and at ab3d693.

| Steps | 04cd142 | ab3d693 |
|---|---|---|
| Post 3 abandoned approvals | Spare hosts get 3 shares of all 200 keys | Refused |
| Post an outdated retirement | 39 of 300 keys stop | Refused; all sign |
| Reuse 3 node IDs offline, then replace a node | 3 healthy nodes exit; 93 of 200 keys have fewer than 3 holders | Refused; forced with `--accept-key-loss`, no effect |
| Enable a destroyed key from an outdated file | Its token creates a second key | `unavailable`, naming the first key |
| Rotate, then roll back | On 0.1.0, a revoked client and a disabled key sign | 0.1.0 and 04cd142 refuse the directory; nothing is undone |
| Store a revocation with an unknown field | The client signs | `upgrade_required`; with a false header, a refusal to start |
| Node list with an unclosed quote, `127.000.001.010` or `127.3.7` | 5 of 7 nodes; accepted | Refused, naming the row |
| `proposal show` with an outdated file | Names incarnation 1 instead of 2 | Names 2 |
| Approve a wrong node ID, or a wrong key | Accepted | Refused, naming the waiting host |

## Fixed

Each has a test that failed first.

| Fault | Fix |
|---|---|
| A record that a start read as zeros was overwritten. Worse, the next scrub erased it as a lost erasure, without any write | That space is read again before its first reuse and by the scrub. A file with no readable header or record reuses nothing |
| Each start with damage added 4 KiB to the share file | Sequence numbers are reserved in block 0 |
| The event loop verified the changes of any peer link | One background job, and one waiting frame per unapproved link |
| After a rotation omitted a destruction, the token created a second key | An omitted status reserves the seed |
| With an outdated file and one outdated node, the CLI submitted changes that could outrank narrowed permissions | That needs the answers of a majority. Enrollments and revocations do not |

**Zeros.** A misread that lasted until the reuse still lost the record. [A nonzero pattern for free space](store-damage.md#zeros) later closed that.

**Sequence numbers.** [The store's journal](store-damage.md) found no counter that survives a start that reads nothing. It need not: the file's
length remains the fallback, and the two use disjoint ranges. A second file could be missing from a backup. Every process now reserves,
since a record that reads as zeros leaves no damage to notice. That costs one more sync per start.

## Left

| Finding | Why |
|---|---|
| Anyone can post a cluster file with an offline submission | An operator did submit it. Offline retirements and changes of permissions are refused, and approvals need `--accept-key-loss`. A file without nodes is exempt from the last two |
| A narrowing that only a minority stored can still be outranked | The command reports that minority. Closing it needs records that name their predecessors, in both SDKs |
| A later layout with the original 5 holders lets a hidden creation settle | [Fixed later](stranded-creations.md) |
| The random simulation does not notice an ignored omitted cancellation | A directed test does |
| If every download of the nodes' state fails after their statuses arrived, the CLI rechecks undelivered changes against the genesis alone | Read, not run. Those changes passed their checks when they were submitted |
| A token whose key was erased and then enabled gets a retryable error for good | A holder cannot tell that from a key that is on its way |

## Tests changed since 04cd142

The review covers the changes up to a5aa41f. No scenario changed, and the harness only gained checks.

| Change | Verdict |
|---|---|
| The test of the signing queue's bound on payload bytes was deleted | Weaker; restored |
| The test of the TLS buffer's erasure moved from background frames, which carry sub-shares, to signing frames | Weaker; it now has both |
| A refusal under overload may take 1 s instead of none | Follows the new S6. The test now also demands 90% of the capacity within the deadline, at 10 times the load |
| Repeated requests carry hints, and hedge budgets replace the SDK's limit on concurrent hedges | Follows the new S5. The budgets are tested exactly. No test repeats the two zone cases without a hint |
| A link outlives a failed renewal; a stalled log does not stop signing; one node's clock step is retryable | Follow S9 and D3, with tests of the new limits |
| Store tests erase unidentified damage by command | Follows D1 |
| The simulator excuses a key that a majority erased without its cancellation | The exact limit, where the old workload avoided the case |

The limits of the new `bounds_latency_and_attempts` fit its one seed; its authors measured that 7 of 12 seeds exceed them.
