-- A wallet's database. Every blob is Borsh.

CREATE TABLE wallet (
    words TEXT NOT NULL,
    federation TEXT NOT NULL,
    gateways BLOB NOT NULL,
    amendments BLOB NOT NULL DEFAULT x'00000000',
    -- Of this device's address for locked notes.
    salt BLOB NOT NULL,
    next_counter INTEGER NOT NULL DEFAULT 0,
    recorded_counter INTEGER NOT NULL DEFAULT 0,
    -- The member has typed the words back.
    is_backed_up INTEGER NOT NULL DEFAULT 0,
    -- The files were found to be a copy, and no restore has begun since.
    is_copy INTEGER NOT NULL DEFAULT 0,
    -- The folder in which the last operation began, unless that was in a copy.
    home BLOB,
    notices_read INTEGER NOT NULL DEFAULT 0,
    suspicion BLOB NOT NULL DEFAULT x'00',
    -- How many of the mint's accepted losses the wallet has dealt with.
    leaps INTEGER NOT NULL DEFAULT 0,
    -- The id of the last restore notice that another device with these words has filed.
    others_notice BLOB,
    -- Of the words and the counters.
    checksum BLOB NOT NULL DEFAULT x'',
    -- Another device with these words has been at work since this one's last restore.
    met_other_device INTEGER NOT NULL DEFAULT 0,
    -- What the last restore has left to do before a request is paid in person.
    takeover BLOB NOT NULL DEFAULT x'00'
) STRICT;

CREATE TABLE operations (
    number INTEGER PRIMARY KEY,
    status BLOB NOT NULL,
    operation BLOB NOT NULL
) STRICT;
CREATE INDEX operations_by_status ON operations (status);

CREATE TABLE notes (
    serial BLOB PRIMARY KEY,
    note BLOB NOT NULL,
    -- A locked note has a lock and an empty key, so that it can never be put in a token.
    key BLOB NOT NULL,
    lock BLOB,
    state INTEGER NOT NULL,
    operation INTEGER NOT NULL,
    -- The operation whose token has the note, until the note is seen spent.
    payment INTEGER,
    exposure BLOB NOT NULL DEFAULT x'00'
) STRICT;
CREATE INDEX notes_by_state ON notes (state, operation);

CREATE TABLE locked_tokens (operation INTEGER PRIMARY KEY, token BLOB NOT NULL) STRICT;

-- The addresses that the member has given a restore, for locks whose records have no memo.
CREATE TABLE named_payees (payee BLOB PRIMARY KEY) STRICT;

-- Each gives the key of an account at the reserve.
CREATE TABLE payout_accounts (inputs_digest BLOB PRIMARY KEY) STRICT;

-- The restore notices that this device's requests have filed, or those that its restores found may have.
CREATE TABLE own_notices (id BLOB PRIMARY KEY) STRICT;

-- The payment requests that this device has made, and takes tokens for.
CREATE TABLE own_requests (salt BLOB PRIMARY KEY, request BLOB NOT NULL) STRICT;

-- The request that an operation pays, or takes a token for.
CREATE TABLE answers (
    operation INTEGER PRIMARY KEY,
    digest BLOB NOT NULL,
    request BLOB NOT NULL,
    acknowledgement BLOB NOT NULL DEFAULT x'00'
) STRICT;
CREATE INDEX answers_by_digest ON answers (digest);

-- Of the address and the requests that a copy had until it was restored.
CREATE TABLE retired_salts (salt BLOB PRIMARY KEY) STRICT;

-- The fee that the member was shown for an operation that brings money in.
CREATE TABLE quotes (operation INTEGER PRIMARY KEY, fee INTEGER NOT NULL) STRICT;

-- The accepted requests of redemptions, until the reserve has paid them.
CREATE TABLE unpaid_requests (id BLOB PRIMARY KEY, request BLOB NOT NULL) STRICT;

CREATE TABLE anchor (id INTEGER PRIMARY KEY, anchor BLOB NOT NULL) STRICT;
