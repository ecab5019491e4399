# The SDKs took a key's status from one node

The threat model listed it as a limit: a corrupt node could report `enabled` for a lost key, or to a client that had not seen the disabling.
An honest node that had missed the disabling did the same.

**Fix.** A read goes to 3 holders at once, and ends when 3 nodes, at most 2 in a zone, agree on the key ID and on whether the key is lost.
The most restrictive of their statuses wins, as in a listing. Other nodes replace the holders that the client cannot reach, because they
ask the holders themselves.

Signed answers of the holders would have kept one request per read. They need a new response format, and 3 signatures per read.

**Cost.** A read is 3 requests, so the gateway's `Sign` with an alias is 4. A client that reaches only 2 nodes cannot read.
Creations and refreshes have [their own fix](status-of-a-dealing-from-one-node.md).

**Test.** `two_nodes_cannot_decide_the_status_of_a_read`.

**Open.** A plain HTTP client that asks one node receives only bytes which that node chooses. Signed statuses would help only a client that verifies them, and
such a client can already ask 3 nodes. That is [a limit](../limits-of-any-design.md).
