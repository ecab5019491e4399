# The layout of a restore lacked the retirement targets

**Found by** a model, by reading. Every layout's change must [repeat them](retirement-without-its-target.md), because a node can receive it without the retirement (L2).

**Cause.** A restore, and the import of a lost key, built their copy of the layout without `attach_retirements`.

**Fix.** They use it, and `import check` accepts those records.

**Test.** `layout_of_a_restore_repeats_the_retirement_targets`.
