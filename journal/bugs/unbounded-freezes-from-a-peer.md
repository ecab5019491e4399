# A stolen operator key and a corrupt node could fill the cluster state

**Found by** a model review. It was a documented limit.

**Cause.** The limit of 256 freezes per operator applied only to submissions. Changes from an approved peer had none, so that all nodes converge.

**Fix.** Every merge, also a client's, takes at most 256 freezes in force per operator and node of the cluster. Honest nodes together accept no more, so they still
converge. A state that is loaded from a file, and the freezes that a rotation lists, are exempt. A starting node does not wait for the excess.

**Limits.** Under this attack the nodes can have different freezes until the operators rotate and lift them. Unfinished transfers have [their own bound](staged-freezes-had-no-bound.md).

**Test.** `freezes_of_a_stolen_operator_key_are_bounded_and_stop_no_repair`.
