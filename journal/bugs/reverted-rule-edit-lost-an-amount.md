# A reverted rule edit lost an amount

**Found by** a model tester. A client signed under rule a, and used the same nonce under rule b while a was removed. After a had returned, anvil mined 200 ether under b's limit of 100.

**Cause.** While a was removed, its charge counted for b, so the replacement was charged nothing. That deduction was permanent, but the mapping of versions to rules was not.

**Fix.** A replacement deducts only the charges of its rule's current version. So each transaction is fully charged to a version that allowed it, whatever edits follow.
Only a repetition of the nonce's last transaction deducts the charges of other versions, and the same rule has already charged that transaction fully.

**Cost.** A replacement after an edit of its rule's name, keys or recipients counts again.

**Test.** `replacement_during_a_reverted_edit_counts_for_its_own_rule`.
