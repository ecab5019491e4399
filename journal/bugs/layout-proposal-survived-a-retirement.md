# A layout proposal from before a retirement added a removed node

**Found by** a model tester.

**Symptom.** A proposal that undid a drain was submitted after `layout retire`. The newest layout then had a node that could not return, and 8 of 10 named creations failed.

**Cause.** A layout proposal counted as current if it had the next number, which a retirement does not change.

**Fix.** It is also refused if a member is removed, or if it lacks the target of a retirement (L2).

**Test.** `layout_proposal_is_refused_after_a_retirement`.
