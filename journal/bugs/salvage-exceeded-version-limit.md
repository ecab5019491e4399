# Too many salvaged versions made a node unheard

**Found by** a model tester, who salvaged 66 backups with a refresh between each two. The node's peers never became ready.

**Cause.** Since a salvage [keeps each version](salvage-held-one-version.md), an entry had no bound, and peers drop a view with more than 64 versions.

**Fix.** A salvage leaves out a source that would give a key more than 32 versions, and names the key. `--replace` starts again from that source.

**Test.** `salvage_names_a_key_with_more_versions_than_peers_accept`.
