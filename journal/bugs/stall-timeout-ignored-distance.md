# A round trip above 1 s counted as a stall

**Found by** a model tester: with 1.1 s per round trip and an outdated cluster file, `key list` failed at any timeout.

**Cause.** The fix of [the hung listing](listing-hung-in-state-download.md) ended a state download after 1 s without bytes, also
before the first byte could arrive. The background fetch had the same limit.

**Fix.** The limit also includes twice the duration of the connection's handshakes, up to 6 s more. The TCP round trip alone does not show the link behind a proxy.

**Test.** `state_download_outlasts_a_long_round_trip`.
