# A key list with a note of two lines was refused for the wrong reason

**Found by** a run of 341 generated variants of 11 user files: key lists, a batch, a node list, a manifest, a transaction, typed data, co-signer rules, a node's configuration, a sealing key and a gateway token.

**Symptom.** A spreadsheet cell with a line break, in any column of a key list, gave "close its quote", although the quote was closed.

**Cause.** A key list needs only one column, so each further line of a value can be a row that an unclosed quote has swallowed.

**Fix.** The message also names line breaks. The refusal stays, because a swallowed row would leave a key enabled without a report.

**The other results.** No variant was misread silently. These refusals name their cause, and stay: an unknown column in a batch or a manifest, which can be a misspelled one; a zone with a combining accent; a node ID or a chain ID with `.0`; and what JSON and TOML forbid.

**Test.** `names_the_cause_of_a_rejection`.
