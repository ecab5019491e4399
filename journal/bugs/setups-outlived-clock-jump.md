# ECDSA setups outlived a detected suspension

A model review found that a jump of the wall clock erased nonces, seeds and VOLEs, but no setup. Another run of a restored machine may have
destroyed that setup after a failed check, which leaks a part of it.

**Fix.** The jump destroys the setups and any open exchange, as a quarantine does. The pair then builds a new one in the usual way, so no message or
derivation changes, and a setup is only used less.

**Cost.** After a jump, the node's first ECDSA requests wait for new setups.

**Test.** `renewal::setups_do_not_outlive_a_jump_of_the_wall_clock`.
