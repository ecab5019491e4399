# A rotation on a slow volume outlasted the wait for an event

**Found by** `stalled_rotation_delays_no_write`. Its delay per write had then been lowered from 30 to 7 ms, and is restored.

**Cause.** The first event of a file needed 4 writes: the closing checkpoint, the start line, the first checkpoint and the event. A signature waits 100 ms.

**Fix.** The last three are one write. If it fails, the new file stays blank, which readers already accept. There is no cost.

**Test.** That one. Without the fix it fails only in some runs, because it tolerates late events with a warning.
