# A torn erasure kept the cluster unhealthy

**Found by** a model tester.

**Symptom.** A power loss persists the erasure of a record's first sector but not of its second. After the restart `cluster status` says
"NOT healthy" and "its store retains 1 damaged items", until an operator runs `node erase-damage --accept-key-loss`. Replaced shares in that
page stay readable meanwhile.

**Cause.** The rest of the record names no key, so the store took it for a record with a damaged header, which may be the last copy of a
share.

**Fix.** Records fill a page from its start without a gap, and all are erased together. So no acknowledged record follows a free block of
its page, and blocks without a header that do so in two reads are erased. The same holds for a torn write, and in set-aside files.

**Cost.** If a device misreads only the first sector of a record as its earlier, free content, the node erases the rest. That equals a lost
write, which peers repair.

**Wrong guess.** The first version erased these blocks while loading, and also in the first page, to which no record is written.
`corruption_at_every_offset_loses_only_its_record` failed, so the rule was narrowed.

**Not fixed.** A page that the power loss destroys as a whole has the same bytes as a misread page of current records. So has the rest of a
record of more than 4 KiB whose first page was erased. With one sync per batch no rule can tell them apart: a batch that
destroyed its page, and an acknowledged one whose page is misread, follow the same synced writes. Erasing the page can then lose a share.
A durable list of the free pages would separate the cases, if each batch synced it before its acknowledgement. That was not built: it doubles the syncs of
every dealing and repair, and an outdated list would let a misread share be erased. `known_issues::erasure_that_destroys_its_page_leaves_no_damage` shows it.

Three further designs were rejected without a prototype:

| Design | Reason |
|---|---|
| Each batch lists, in block 0, the pages that it will erase | It passes that test, but not the same fault in a write. Page 0 is then written by every batch, and can be destroyed itself |
| Each batch lists its keys in another page | The same power loss can destroy both pages |
| A digest of all current records in block 0, with a second sync | A destroyed page 0 remains, and release 0.1.0 stored records there. It needs two pages at fixed positions, which existing files lack |

**Tests.** `erasure_of_any_subset_of_sectors_leaves_no_damage` and `damaged_header_after_the_free_end_of_another_page_is_retained`.
