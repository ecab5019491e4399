# A first address that accepts connections hides a node (open)

**Found by** a model developer, from a lead about host names with two addresses, on 5 real nodes.
A first address that drops packets only adds 250 ms to each command, also at a round trip of 200 ms. If it accepts the connection and stays silent, every command fails with "does not answer".
A paused process does that, and so can a proxy without a backend.

**Cause.** The SDK and the nodes race only the TCP handshakes, so each dial chooses the same address.

**Attempt, reverted.** The race included the TLS handshake. Each of the 7 commands then took 0.3 s, and a restarted node became ready.
A model tester then gave each node's name 2 working addresses, and let 1,000 new clients sign once on 4 busy cores. 931 to 962 of them failed, instead of none.
A handshake in a node's queue takes over 250 ms, so each dial started a second one, past `DialGate`, and the queue outgrew the dial timeout.
That needs no fault, so it is the worse bug. The nodes' dials have a handshake queue too, and were reverted with the SDK's.

**Rejected.** Remembering the address that failed helps no command, since each is a new process. A longer delay for a connected socket would exceed the time after which the SDK counts a node as unreachable.
A client cannot tell a silent address from a busy node within that time.

**Tests.** `signs_although_the_first_address_accepts_and_stays_silent` and `dial_passes_an_address_that_accepts_and_stays_silent` expect their failures.
`slow_handshake_starts_no_dial_to_the_next_address` rules out the attempt.

**After the revert.** On a machine with 100 to 220 runnable threads for 32 cores, the burst with 2 addresses still failed in 3 of 5 runs, with up to 715 of 1,000 requests.
The SDK from before the attempt failed there in 2 of 2 runs, with up to 748. That is [another bug](slow-lookup-multiplies-handshakes.md), which also occurs with 1 address.
