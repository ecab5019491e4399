# The late adoption of a lifted layout undid a refresh (V7)

**Found by** a model review. A key moves, a rotation omits the layout, and the operators lift it. The old holders, which missed the end of the move, confirm a refresh.
After the layout's adoption, the move's version was current for good.

**Cause.** Versions are ordered by layout first. That must stay, or the keys that only the adopted layout has would remain lost.

**Fix.** The holders deal every key again that has moved to a layout which is both lifted and valid. That **renewal** raises the version number to 1,000,000,000 times the layout's number, which shows that it is done.
A key that was created in that layout has no older holders, and is exempt.

**Argument.** A dealer renews only while all its committed versions are below that number, so a corrupt coordinator cannot repeat it (T4). Otherwise it is an ordinary resharing with all 3 rounds.

| Option | Result |
|---|---|
| Refuse the adoption after a lift | Loses the keys that only this layout has |
| The adoption adds a further layout | An adoption that was proposed before the lift does not know of it |
| The old holders request a dealing | They can be dead or removed, and the request needs its own proof |

**Limit.** The older version is current from the adoption until its renewal, which follows the move rate. Its shares were on the same disks throughout the lifting.

Test: `omissions::adoption_of_a_lifted_layout_undoes_no_refresh`. `adoption_restores_the_keys_of_a_lifted_layout_and_approval` now pauses the moves while it compares the shares, and then expects the renewal.
