# Open: a key that 0.2.0-alpha.2 imported can get another ID

**Found by** a model tester. That release imported into one namespace in two layouts. A key of the second import lost all 5 disks, and a shorter
manifest gave it another ID. After its destruction, a restore brought back the first ID, disabled.

**Cause.** Only the Merkle root of the whole manifest still shows the key's creation layout.

**No fix was found.** A row and a root do not show whether the root covers the row, so such a key cannot be told from a new one. Refusing both would end all imports
into the namespace. The original manifest keeps the IDs. The restore cannot tell which ID was later either. Leaving the key out would make it unrestorable
wherever operators destroyed a lost ID and kept using the other, so it arrives disabled, and a warning names the destruction.

**Test.** `shorter_manifest_changes_the_key_id_of_an_import_of_an_earlier_release`.
