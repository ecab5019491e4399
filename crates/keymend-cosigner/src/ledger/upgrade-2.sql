-- Converts format 1 to format 2. A new ledger takes the same steps.
-- `uptime_ms` is the total running time of the ledger's co-signers, which no clock can step.

-- The new tables reuse these pages. So the merge of a log of format 1 that lacks one fails `integrity_check`.
DROP INDEX transactions_by_time;
DROP INDEX open_approvals;
DROP INDEX approvals_by_time;

-- `is_complete` is 0 in the main file while the write-ahead log can have later commits.
-- `generation` increases with each commit. It starts at the time in microseconds, to exceed that before a rollback.
CREATE TABLE state (is_complete INTEGER NOT NULL, generation INTEGER NOT NULL) STRICT;
INSERT INTO state VALUES (1, CAST(unixepoch('subsec') * 1000000 AS INTEGER));

-- Each rule with the keys and recipients that it had. `coverage` is JSON, or NULL if they are unknown.
CREATE TABLE rule_versions (
    version_id INTEGER PRIMARY KEY AUTOINCREMENT,
    rule TEXT NOT NULL,
    subject TEXT NOT NULL,
    coverage TEXT
) STRICT;
INSERT INTO rule_versions (rule, subject) SELECT DISTINCT rule, subject FROM spending;

ALTER TABLE spending RENAME TO old_spending;
CREATE TABLE spending (
    minute INTEGER NOT NULL,
    version_id INTEGER NOT NULL,
    amount TEXT NOT NULL,
    unapproved_amount TEXT NOT NULL,
    fee TEXT NOT NULL,
    uptime_ms INTEGER NOT NULL,
    PRIMARY KEY (minute, version_id)
) STRICT, WITHOUT ROWID;
INSERT INTO spending
SELECT minute, version_id, amount, unapproved_amount, fee, 0
FROM old_spending JOIN rule_versions USING (rule, subject);
DROP TABLE old_spending;

-- `digest` is the transaction's spending key, and `charges` what that has added to `spending`, in JSON.
-- A replaced transaction has its summary's digest and no charges. One of format 1 has that digest and NULL.
ALTER TABLE transactions ADD COLUMN charges TEXT;
ALTER TABLE transactions ADD COLUMN uptime_ms INTEGER DEFAULT 0;

-- `is_signed` ends if the rules demand more votes, and `was_signed` never does.
ALTER TABLE approvals ADD COLUMN identity BLOB;
ALTER TABLE approvals ADD COLUMN was_signed INTEGER NOT NULL DEFAULT 0;
ALTER TABLE approvals ADD COLUMN uptime_ms INTEGER NOT NULL DEFAULT 0;
UPDATE approvals SET was_signed = 1, expires_at_ms = max(expires_at_ms, coalesce(
    (SELECT signed_at_ms + 86400000 FROM transactions WHERE digest = unhex(approvals.summary ->> 'digest')), 0
)) WHERE is_signed;
CREATE INDEX approvals_by_identity ON approvals (identity);
CREATE INDEX transactions_by_time ON transactions (signed_at_ms);
CREATE INDEX open_approvals ON approvals (expires_at_ms) WHERE rejected_by IS NULL AND NOT is_signed;
CREATE INDEX approvals_by_time ON approvals (expires_at_ms) WHERE rejected_by IS NULL;

PRAGMA user_version = 2;
