# Clients of a co-signer did not recover from its power loss or a DNS outage

**Found by** two model testers. A request that was open during the power loss waited for its whole timeout of 40 s, although the co-signer was back after 3 s. With a silent name server, every new connection failed.

**Cause.** `Endpoint` used hyper's default connector, without TCP keepalive or the SDK's resolver.

**Fix.** It probes a silent connection every 2 s, keeps a host's last addresses, and divides a connect timeout of 5 s among them.

**Test.** `client_keeps_its_addresses_during_a_dns_outage`. The power loss needs a packet filter, so CI does not test it; with one, the request was signed 1 s after the restart.
