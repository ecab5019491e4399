# A lifted destruction freed its key's token (L2)

**Found by** a model review. A rotation omitted a destruction that had erased the key, the operators lifted it, and the token created a second key.

**Cause.** Only a valid or omitted status reserved a seed. **Fix.** A lift contains its change, so every node now reserves the seeds of the keys that it destroys.

Test: `stranded_creations::omitted_destruction_does_not_free_the_seed`.

**Second reader** (model review): accepted. The reservation follows from the valid changes alone, in any order.
