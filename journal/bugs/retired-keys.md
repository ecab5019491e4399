# Open: what retired operator keys and retired incarnation keys can still do

**Found by** model reviews. Neither was reproduced with real processes, and no fix was built. These are the arguments.

## A retired quorum obtains the shares of a node that missed the rotation

Take a node whose disk and cluster file predate a rotation, and whose links the adversary controls. The old quorum approves its own hosts as the node's peers, and
these ask for repair. Every input of the node is the same as in a run without any rotation, in which the operators replace peers that lost their disks and the node
must help them. No rule can refuse one run and serve the other.

Only an input that the adversary cannot withhold would separate them, such as an expiry of operator sets by the node's clock. That merely bounds the window, and a
cluster that missed one renewal could never replace a node again. So destroy retired keys, and give a returning node the current cluster file.
The expected failure is `node_that_missed_the_rotation_takes_no_approval_of_retired_operators`.

## Retired incarnation keys move a foreign key to a name

With the incarnation keys of a name's 5 holders in an earlier layout, an adversary signs a certificate for a key of its own, and 3 of those nodes reshare it. The
new holders see exactly what they see when 3 honest former holders bring back a salvaged key, which they must accept. The attack needs 3 corrupt nodes of one
holder set, which is beyond the threshold: the same nodes would know any key that had been created there under that name. The catalog has since [closed this](../retired-names.md).
