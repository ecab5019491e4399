# Triple seeds outlived a refresh

A model review found it, and a second one rejected the [argument that no fix exists](stolen-and-resumed-memory.md).

**Cause.** Seeds had a lifetime of 11 minutes, whatever happened to a key. Memory of 2 holders from before a refresh has 9 of its 10 seeds, and that of a third from after it had the last.

**Fix.** A holder that commits a refresh erases its seeds of that key's triples within 4 s. Each second it asks their owners for a replacement, until one arrives.
An owner replaces only the seed that it has announced, so three members cause one replacement. A seed that was in transit during the refresh has signed nothing,
and is unusable once its owner has [erased it](undistributed-seed-outlived-a-refresh.md).

**Argument.** Only lifetimes shrink. A replacement is an ordinary renewal, and no derivation or context changes. A signature reveals the key only with all 10 of its seeds.
A signature from before the refresh used only seeds that are erased 4 s later. One from after it uses none of the stolen ones, because each holder refuses
five-holder sessions for that key until it has erased them.

**Wrong guess.** The first version let the key use the old seeds until their replacement. Owners announce at different times, so a signature could use the 9 stolen seeds and a new one that lived for 10 minutes.

**Cost.** A refreshed key uses the three-holder protocol for 3 to 4 s. A refresh makes 3 owners send 10 IDs to their cell. The seeds of one triple are replaced at most 5 times a second. Erasing them at once would move all other keys of those triples to that protocol too.

**Tests.** `seeds::refresh_replaces_the_triple_seeds_of_its_key`, `seeds::refresh_erases_seeds_whose_replacement_is_lost`, `seeds::repeated_refreshes_leave_other_keys_with_five_holders`,
`seeds::refreshed_key_uses_no_earlier_seed`.
