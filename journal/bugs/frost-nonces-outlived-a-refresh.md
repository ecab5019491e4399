# Pooled FROST nonces outlived a refresh without limit

**Found by** a model review, and reproduced in the simulator. A signer kept an unused nonce for as long as the link to its coordinator lasted.
A thief who had read that signer's memory and controls a coordinator could spend the nonce at any time after a refresh.
The signature share then reveals the refreshed share, although the threat model bounds the use of stolen memory at 71 minutes.

**Cause.** Triple seeds, ECDSA setups and TLS sessions had lifetimes. Nonces had none.

**Fix.** A signer erases a nonce after 25 to 50 minutes. A coordinator replaces a commitment after 10 to 20, so a correct one gets no refusal.

**Argument.** The change only removes entries. A signer never issues an ID again, so no nonce can be used twice (S1).
An expired nonce is refused as unknown, like one that a full pool has evicted.

A refresh now also [erases the nonces that are over a minute old](tls-sessions-outlive-a-refresh.md).

**Cost.** An idle pool is refilled with 4 nonces every 20 minutes.

**Test.** `nonce_does_not_sign_for_a_refreshed_key_an_hour_later`.
