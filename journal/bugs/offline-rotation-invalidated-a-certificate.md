# An offline rotation invalidated a certificate

## Problem

Seed 1000120136327 at da59721f failed the simulator's own assertion that its certificates are valid. We guessed that the simulator signs with
a key whose approval a rotation had omitted. That was right, but the key was no replaced one: a late rotation had omitted three added nodes and two layouts,
and the simulated operators adopted the newest layout and a retirement before the nodes' approvals. Only 3 of the 6 voters were approved.

A real command gets no votes from such nodes, fails with `NoQuorum` and changes nothing; a forced adoption restores the quorum. So the seed is the
simulator's fault. Its operators now adopt approvals first, as `docs/reference/governance.md` advises.

The question whether a real certificate can become invalid found a bug of the product:

1. A replacement, whose approval is pending, completes the quorum of the entry that lists this approval.
2. A rotation that is submitted with `--offline` omits the approval.
3. A state that is loaded in one merge verified the entry first, without the approval. It then merged the approval together with the rotation, which
   sorts first. The entry stayed unverifiable.

A restarted node lost that entry and refused it from its peers, and the cluster file failed to load with `TooFewApprovals`. A committed rotation is not affected,
because voters refuse one that omits an approval.

## Options

| Option | Result |
|---|---|
| Votes of omitted approvals count | Not built: retired keys can sign such an approval at any time |
| An entry's certificate may use the approvals that it lists | Not built: it bypasses the rule that a replacement needs 2 linked peers (T12), and lets retired keys fork the log before a committed rotation |
| Each round of a merge first takes the admitted replacements that have signed an unverified entry | Built. It admits nothing that two separate merges would not admit |

A node that takes the rotation before it has ever seen the entry still cannot verify that entry. The next entry covers it.
