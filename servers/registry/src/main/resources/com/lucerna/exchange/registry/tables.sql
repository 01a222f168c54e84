CREATE TABLE totals (
    exchange_id TEXT PRIMARY KEY,
    minted_total INTEGER NOT NULL,
    paid_total INTEGER NOT NULL
) STRICT;
CREATE TABLE wallets (
    account_id INTEGER PRIMARY KEY,
    balance INTEGER NOT NULL CHECK (balance >= 0),
    paid_total INTEGER NOT NULL CHECK (paid_total >= 0)
) STRICT;
CREATE TABLE deposits (
    number INTEGER PRIMARY KEY,
    account_id INTEGER NOT NULL,
    amount INTEGER NOT NULL CHECK (amount > 0),
    deposited_total INTEGER NOT NULL,
    request_id INTEGER
) STRICT;
CREATE UNIQUE INDEX deposits_by_request ON deposits (account_id, request_id) WHERE request_id IS NOT NULL;
-- Without a primary key, the rowid gives the order of the journal.
CREATE TABLE fundings (
    request_id INTEGER NOT NULL UNIQUE,
    request_digest TEXT NOT NULL,
    last_deposit_number INTEGER NOT NULL
) STRICT;
CREATE INDEX fundings_by_deposit ON fundings (last_deposit_number);
CREATE TABLE checkpoints (
    epoch INTEGER PRIMARY KEY,
    certificate BLOB NOT NULL
) STRICT;
-- What the vault holds for the accounts' equities: the checkpoint's deposits less its withdrawals.
CREATE TABLE equity_limits (
    epoch INTEGER PRIMARY KEY,
    amount INTEGER NOT NULL
) STRICT;
CREATE TABLE clusters (
    ordinal INTEGER PRIMARY KEY,
    announcement_id INTEGER NOT NULL UNIQUE,
    announcement BLOB NOT NULL,
    signature BLOB,
    state TEXT NOT NULL
) STRICT;

CREATE TABLE approvals (
    member_id INTEGER PRIMARY KEY,
    signature BLOB NOT NULL
) STRICT;
CREATE TABLE accepted_losses (
    number INTEGER PRIMARY KEY
) STRICT;
CREATE TABLE abandoned_receipts (
    tag TEXT PRIMARY KEY
) STRICT;
CREATE TABLE wallet_debts (
    account_id INTEGER PRIMARY KEY,
    amount INTEGER NOT NULL CHECK (amount >= 0)
) STRICT;
CREATE TABLE owners (
    account_id INTEGER PRIMARY KEY,
    owner_key BLOB NOT NULL UNIQUE
) STRICT;
CREATE TABLE skipped_owner_ids (
    last_account_id INTEGER PRIMARY KEY
) STRICT;
CREATE TABLE issued_keys (
    row_id INTEGER PRIMARY KEY,
    max_key_id INTEGER NOT NULL
) STRICT;
CREATE TABLE revoked_keys (
    key_id INTEGER PRIMARY KEY
) STRICT;
CREATE TABLE replaced_wallet_deposits (
    account_id INTEGER PRIMARY KEY,
    amount INTEGER NOT NULL CHECK (amount > 0),
    last_number INTEGER NOT NULL
) STRICT;
CREATE TABLE restored_fundings (
    request_id INTEGER PRIMARY KEY,
    has_paid_wallets INTEGER NOT NULL
) STRICT;
CREATE TABLE restored_requests (
    account_id INTEGER NOT NULL,
    request_id INTEGER NOT NULL,
    number INTEGER NOT NULL,
    amount INTEGER NOT NULL CHECK (amount > 0),
    PRIMARY KEY (account_id, request_id)
) STRICT;
CREATE TABLE lost_request_ranges (
    account_id INTEGER NOT NULL,
    min_request_id INTEGER NOT NULL,
    max_request_id INTEGER NOT NULL,
    PRIMARY KEY (account_id, min_request_id, max_request_id)
) STRICT;
CREATE TABLE pruned_deposits (
    row_id INTEGER PRIMARY KEY,
    last_number INTEGER NOT NULL,
    max_account_id INTEGER NOT NULL
) STRICT;
CREATE TRIGGER prune_deposits AFTER INSERT ON pruned_deposits BEGIN
    DELETE FROM deposits WHERE number <= NEW.last_number;
END;
CREATE TABLE pruned_request_ranges (
    account_id INTEGER NOT NULL,
    bucket INTEGER NOT NULL,
    min_request_id INTEGER NOT NULL,
    max_request_id INTEGER NOT NULL,
    PRIMARY KEY (account_id, bucket)
) STRICT;
CREATE VIEW wallet_requests AS
    SELECT account_id, request_id, number, amount FROM deposits INDEXED BY deposits_by_request WHERE request_id IS NOT NULL
    UNION ALL SELECT account_id, request_id, number, amount FROM restored_requests;
