-- Format 1. Amounts are decimal integers of an asset's smallest unit, since they can exceed 64 bits.

-- What each rule has allowed in each minute since the Unix epoch.
CREATE TABLE spending (
    minute INTEGER NOT NULL,
    rule TEXT NOT NULL,
    subject TEXT NOT NULL,
    amount TEXT NOT NULL,
    unapproved_amount TEXT NOT NULL,
    fee TEXT NOT NULL,
    PRIMARY KEY (minute, rule, subject)
) STRICT, WITHOUT ROWID;

-- The co-signed transactions. A digest is counted once in 24 hours.
CREATE TABLE transactions (
    digest BLOB NOT NULL UNIQUE,
    signed_at_ms INTEGER NOT NULL,
    summary TEXT NOT NULL
) STRICT;
CREATE INDEX transactions_by_time ON transactions (signed_at_ms);

-- The transactions that need people. `approvers` is the concatenation of their 32-byte keys.
CREATE TABLE approvals (
    approval_id BLOB NOT NULL UNIQUE,
    expires_at_ms INTEGER NOT NULL,
    threshold INTEGER NOT NULL,
    approvers BLOB NOT NULL,
    rejected_by TEXT,
    is_signed INTEGER NOT NULL,
    summary TEXT NOT NULL
) STRICT;
CREATE INDEX open_approvals ON approvals (expires_at_ms) WHERE rejected_by IS NULL AND NOT is_signed;
CREATE INDEX approvals_by_time ON approvals (expires_at_ms);
