# The backlog after a restart of all nodes

## Problem

On 48 machines with 2 cores at 4,000 signatures/s, all nodes lost power. At 6f5ce54e, the backlog ended 4 s after the processes had started, new requests were late for 2 s,
and 95 requests failed before their timeout.
