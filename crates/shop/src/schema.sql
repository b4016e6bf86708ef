-- A shop's books. Amounts are in base units, and times in Unix seconds.

CREATE TABLE shop (
    webhook_secret BLOB NOT NULL,
    -- The one before it, and when that was replaced.
    old_webhook_secret BLOB,
    rotated INTEGER,
    -- The account of the wallet that these books belong to, from the first start on.
    wallet TEXT,
    -- Its address for locked notes at the last start. A restore changes that.
    payee TEXT,
    -- See database.rs.
    commits INTEGER NOT NULL DEFAULT 0,
    anchor BLOB
) STRICT;

CREATE TABLE api_keys (name TEXT PRIMARY KEY, digest BLOB NOT NULL UNIQUE, is_till INTEGER NOT NULL) STRICT;

CREATE TABLE idempotency_keys (key TEXT PRIMARY KEY, call BLOB NOT NULL, made TEXT NOT NULL) STRICT;

CREATE TABLE orders (
    number INTEGER PRIMARY KEY AUTOINCREMENT,
    id TEXT NOT NULL UNIQUE,
    amount INTEGER NOT NULL,
    memo TEXT NOT NULL,
    created INTEGER NOT NULL,
    expires INTEGER NOT NULL,
    request TEXT NOT NULL,
    state TEXT NOT NULL DEFAULT 'open' CHECK (state IN ('open', 'pending', 'paid', 'expired', 'cancelled')),
    -- Of the cheque or token that is being cashed, or has paid it. Its text is kept until it is swept.
    token_id BLOB,
    token TEXT,
    paid INTEGER,
    -- In the wallet's history.
    operation INTEGER
) STRICT;
CREATE INDEX orders_by_state ON orders (state);
CREATE INDEX open_orders ON orders (expires) WHERE state = 'open';
CREATE INDEX paid_orders ON orders (paid) WHERE paid IS NOT NULL;

-- Printed codes. One with no amount lets the payer type it.
CREATE TABLE codes (id TEXT PRIMARY KEY, memo TEXT NOT NULL, amount INTEGER) STRICT;

-- Refunds, and payouts, which have no order.
CREATE TABLE transfers (
    number INTEGER PRIMARY KEY AUTOINCREMENT,
    id TEXT NOT NULL UNIQUE,
    order_id TEXT REFERENCES orders (id),
    amount INTEGER NOT NULL,
    recipient TEXT,
    created INTEGER NOT NULL,
    status TEXT NOT NULL DEFAULT 'pending' CHECK (status IN ('pending', 'done', 'failed', 'unknown')),
    paid INTEGER NOT NULL DEFAULT 0,
    operation INTEGER,
    token TEXT,
    error TEXT
) STRICT;
CREATE INDEX transfers_by_order ON transfers (order_id);
CREATE INDEX pending_transfers ON transfers (number) WHERE status = 'pending';

CREATE TABLE events (
    number INTEGER PRIMARY KEY AUTOINCREMENT,
    id TEXT NOT NULL,
    type TEXT NOT NULL,
    created INTEGER NOT NULL,
    data TEXT NOT NULL,
    attempts INTEGER NOT NULL DEFAULT 0,
    -- When its webhook is next tried, if ever.
    due INTEGER
) STRICT;
CREATE INDEX due_events ON events (due) WHERE due IS NOT NULL;

INSERT INTO sqlite_sequence VALUES ('orders', 0), ('transfers', 0), ('events', 0);
