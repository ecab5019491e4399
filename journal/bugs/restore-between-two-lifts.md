# A restore between two lifts ranked below the lifted layout

**Found by** a model review. A rotation omitted layouts 2 and 3. The operators lifted layout 3, proposed a restore, and lifted layout 2. The plan disabled its keys and delivered none.

**Cause.** The plan's copy of the layout [skips only consecutive lifted numbers](restore-ranked-below-a-lifted-layout.md), so it got number 2.

**Fix.** A plan that adds a layout is refused while an omitted layout is undecided. The request is ambiguous then: both the layout to copy and its number depend on the decision.

**Limit.** The command sees only the omitted layouts of reachable nodes. If none has layout 2, the gap stays.

**Test.** `restore_is_refused_between_the_lifts_of_two_layouts`.
