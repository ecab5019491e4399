# The main job on separate machines

## Questions

One machine with 32 cores leaves three questions that only more machines can answer.

1. `zone-faults-in-turn` has no late request there, but its rebuild takes 6.7 s with all cores busy, and 48 nodes should have 96. Do the faults make a request late on 48 machines with 2 cores, and does a zone's rebuild end within 3 s?
2. The median was 20 to 24 ms at a round trip of 2 ms. Loopback has neither that delay nor the cost of real packets. What is it now?
3. The peak rates exceed what one machine can run. What are they, with all nodes and with a zone cut off?

The smallest cluster that answers them is the brief's: 48 machines with 2 cores, and one with 8 for the load.

4. Both halves of `million-shares` pass with 6 nodes. One machine cannot hold 48 such nodes, each with the catalog of 10 million keys. Does a rebuild take at most 20 s there, without a late request?

That needs 48 machines with 4 cores, and 4 with 8 for the creations and the load.
