# After 3 restored disks, a retry erased a confirmed key's last shares (V1, V3, I4)

**Found by** a model review of the [fix for blocked names](late-restart-blocks-names.md). Three holders are restored from backups that lack only a new key. The other 2 missed its
settle certificate, and restart. A read of the name said `key_not_found`, and a creation erased both shares and returned a second key.

**Cause.** The release was irreversible, and rested on what 3 disks lacked. That a holder had confirmed the creation was only in its memory.

**Fix.** Two independent rules:

1. A holder stores that it confirms a creation before it signs the settle claim. Its answers to queries say so, and then no holder releases the creation.
2. A release erases nothing. The share moves to a field of the stored entry that the keyring hides. It returns when a query shows a settle certificate of its version, and `node salvage` reads it.
   A settled version of the key, or its destruction, erases it. This covers the entries of earlier releases, which lack the flag.

**Argument.** A settle certificate has all 5 signatures, so by 1 every correct holder that kept its disk forbids the release. Both rules only remove erasures.
We had rejected keeping the share because a corrupt holder could move the creation to other nodes. A hidden share is neither dealt nor contributed, so the argument for L2 is unchanged,
and a settle certificate shows that the key had won its seed.

**Cost.** A creation takes 4 synced writes per holder instead of 3. Each released share occupies one record for good. Earlier releases refuse a store with such an entry.
A corrupt holder can make others confirm a creation that cannot settle, and its name then stays reserved across restarts.

**Limit.** If release 0.2.0-alpha.2 wrote the 2 entries, the disks equal those of a name that it blocked. No rule can free one name and keep the other, so the name gets a second key. The first stays salvageable.

Tests in `interrupted_names`: `confirmed_key_keeps_its_name_after_three_restores`, `released_shares_return_with_a_salvaged_third_share` and `destruction_erases_released_shares`.
The 4 older tests of the witnesses now use entries without the flag, which would otherwise make them pass by itself.
