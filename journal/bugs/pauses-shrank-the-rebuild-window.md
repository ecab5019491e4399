# Pauses of a replacement shrank its window

**Found by** a run on 48 machines, in which a million shares took 29.7 s beside a host that withheld 2.5 of 4 cores. In the simulator, a node that ran for 50 of every 200 ms needed 13 times the running time.

**Cause.** An answer that waited for the paused process was as late as one behind a queue on the link.

**Fix.** The node notes when its time passes a timer by 20 ms or more, and subtracts those pauses from each answer's delay. It subtracts only down to the window's target.
The link has drained meanwhile, so a shorter delay would grow the window fourfold on a slow link too.

**Test.** `rebuild_slows_only_in_proportion_to_the_pauses_of_its_node`, which was an expected failure. The run on separate machines was not repeated.
