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
CREATE TABLE fundings (
    request_id INTEGER PRIMARY KEY,
    request_digest TEXT NOT NULL,
    last_deposit_number INTEGER NOT NULL
) STRICT;
CREATE TABLE checkpoints (
    epoch INTEGER PRIMARY KEY,
    certificate BLOB NOT NULL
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
CREATE TABLE wallet_debts (
    account_id INTEGER PRIMARY KEY,
    amount INTEGER NOT NULL CHECK (amount >= 0)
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
