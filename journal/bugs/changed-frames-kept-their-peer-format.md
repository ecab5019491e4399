# Changed frames kept their peer format

**Found by** a model tester, who upgraded 1 of 5 nodes between two commits of 0.2.0-alpha.3. Links closed continuously with `malformed peer frame`, and 28 of 180
signatures were `unavailable`.

**Cause.** `ProbeAck` gained a field and `SeedRetirement` was added, but both commits offered peer format 5.

**Fix.** The format is 6, so such nodes refuse the handshake and log the reason.

**Cost.** All nodes must restart together, as for every upgrade to this release.

**Test.** `has_no_link_with_formats_4_and_5`. No test detects the next change of a frame's encoding.
