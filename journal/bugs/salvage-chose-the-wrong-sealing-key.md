# A salvage called intact shares damaged, and passed a truncated disk

**Found by** model testers (`core/4`, `backup/5`), on copies of a share file whose first sector read as zeros.

- With sources of two sealing keys, `node salvage` reported all 100 intact records as damaged, depending on the order of the options.
- A copy that also ended early passed with exit code 0, with 139 to 182 of 300 records.

**Cause.** Both took "block 0 says nothing" for an answer. The first key that the header did not refuse was used, and a missing header refuses none.
An unknown length counted as not truncated.

**Fix.** `read_share_files` takes all sealing keys, and selects one per file: the one that the header names, or else the one that authenticates the most records.
If none opens any record, the error says that a sealing key may be missing. A file whose recorded length is unreadable counts as possibly truncated.
Block 0 of release 0.1.0, with an intact header and no further field, is the only one without a length that passes.

**Cost.** A file without a header is scanned once per sealing key. A complete source with a damaged block 0 now gives exit code 4, after its shares are merged.

Tests: `fencing::salvage_finds_the_sealing_key_of_a_source_without_a_header`, `fencing::salvage_reports_a_source_whose_length_is_unknown`.
