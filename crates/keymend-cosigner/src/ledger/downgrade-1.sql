-- Converts a stopped ledger of format 2 for release 0.2.0-alpha.4: `sqlite3 -bail ledger.sqlite < FILE`.
BEGIN EXCLUSIVE;

-- This fails if the ledger lacks its write-ahead log, or has been merged with an older one.
CREATE TABLE IF NOT EXISTS checkpoint AS SELECT generation FROM state;
CREATE TABLE IF NOT EXISTS second_checkpoint AS SELECT generation FROM state;
CREATE TEMP TABLE precondition (is_complete CHECK (is_complete));
INSERT INTO precondition
SELECT is_complete AND state.generation >= max(checkpoint.generation, second_checkpoint.generation)
FROM state, checkpoint, second_checkpoint;

ALTER TABLE spending RENAME TO new_spending;
CREATE TABLE spending (
    minute INTEGER NOT NULL,
    rule TEXT NOT NULL,
    subject TEXT NOT NULL,
    amount TEXT NOT NULL,
    unapproved_amount TEXT NOT NULL,
    fee TEXT NOT NULL,
    PRIMARY KEY (minute, rule, subject)
) STRICT, WITHOUT ROWID;
-- An earlier version of a rule gets an unknown name, so it counts for every rule with its subject.
INSERT INTO spending
SELECT minute, iif(is_latest, rule, rule || '#' || version_id), subject, amount, unapproved_amount, fee
FROM new_spending JOIN (
    SELECT *, version_id = max(version_id) OVER (PARTITION BY rule, subject) AS is_latest FROM rule_versions
) USING (version_id);
DROP TABLE new_spending;
DROP TABLE rule_versions;
DROP TABLE state;
DROP TABLE checkpoint;
DROP TABLE second_checkpoint;

ALTER TABLE transactions DROP COLUMN charges;
ALTER TABLE transactions DROP COLUMN uptime_ms;

-- Format 1 ends a rejection at its expiry, so that moves to the year 9999.
UPDATE approvals SET expires_at_ms = 253370764800000 WHERE rejected_by IS NOT NULL;
DROP INDEX approvals_by_identity;
DROP INDEX approvals_by_time;
CREATE INDEX approvals_by_time ON approvals (expires_at_ms);
ALTER TABLE approvals DROP COLUMN identity;
ALTER TABLE approvals DROP COLUMN was_signed;
ALTER TABLE approvals DROP COLUMN uptime_ms;

PRAGMA user_version = 1;
COMMIT;
