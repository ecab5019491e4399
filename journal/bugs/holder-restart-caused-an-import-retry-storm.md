# A holder's restart caused a retry storm in `import run`

**Found by** a model tester. An import of 4,000 keys sent 146,144 requests, and the intact keys waited behind the failing ones.

**Cause.** The restarted holder has lost its import key. One node's refusal is never final (S7), so the SDK repeated each request until its timeout. The run read the import keys only once.

**Fix.** The run reads them every 2 s. When one changes, or a node misses 3 polls, it abandons its requests, asks the holders what has arrived, and continues with the dealings that still fit. Each node can cause that once.

**Rejected.** A final error from the node breaks S7. A check between batches leaves up to 40 s of retries per batch.

**Cost.** One request per node every 2 s, and one listing per restarted node. A holder that is silent for those polls and the next needs a repetition of the command.

**Tests.** `run_stops_sending_the_keys_of_a_holder_that_restarts_meanwhile` and `run_stops_sending_the_keys_of_a_holder_that_stays_down`.
