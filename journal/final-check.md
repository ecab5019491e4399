# The final check of 0.2.0-alpha.5

## Questions that need separate machines

1. The start of a cell, the audit log's events, the probes of refused keys and the SDK have changed since c59fdaa8, the last commit that ran on 48 machines.
   Does the main job still hold there while a zone is slow, cut off, rebuilt and restarted? One machine cannot say: 48 nodes with a zone down saturate its 32 cores.
2. Do the larger catalog pages and the fixes of the repair schedule hold with 10 million keys and 1,000 clients? That cluster needs 70 GB of memory and 4 cores per node.
3. That run had 6,120 late requests beside the flapping zone, most of them on one load machine, where 0.2.0-alpha.4 had 1,154. Is that a regression of the SDK? It needs real cuts and delays, but only few keys.
