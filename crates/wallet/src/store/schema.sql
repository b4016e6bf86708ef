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
    -- What the wallet knows of other devices.
    ownership BLOB NOT NULL DEFAULT x'000000',
    -- The folder in which the last operation began, unless that was in a copy.
    home BLOB,
    notices_read INTEGER NOT NULL DEFAULT 0,
    -- How many of the mint's accepted losses the wallet has dealt with.
    leaps INTEGER NOT NULL DEFAULT 0,
    -- Of the words and the counters.
    checksum BLOB NOT NULL DEFAULT x''
) STRICT;

-- Further series of counters, for many payments at once.
CREATE TABLE side_series (
    number INTEGER PRIMARY KEY,
    next_counter INTEGER NOT NULL,
    recorded_counter INTEGER NOT NULL
) STRICT;

CREATE TABLE operations (
    number INTEGER PRIMARY KEY,
    status BLOB NOT NULL,
    operation BLOB NOT NULL,
    began_at_s INTEGER NOT NULL
) STRICT;
CREATE INDEX operations_by_time ON operations (began_at_s);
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
    exposure BLOB NOT NULL DEFAULT x'00',
    keyset BLOB AS (substr(note, 1, 8)),
    denomination BLOB AS (substr(note, 9, 1)),
    -- Its state, unless it is known to be spent.
    counts_as INTEGER AS (iif(state = 4 OR state = 3 AND payment IS NULL, NULL, state))
) STRICT;
CREATE INDEX notes_by_state ON notes (state, operation);
CREATE INDEX held_notes ON notes (keyset, denomination, operation) WHERE state = 0;

-- How many notes there are, so that a balance need not read them.
CREATE TABLE tallies (
    state INTEGER,
    keyset BLOB,
    denomination BLOB,
    count INTEGER NOT NULL,
    PRIMARY KEY (state, keyset, denomination)
) STRICT, WITHOUT ROWID;
CREATE TRIGGER note_added AFTER INSERT ON notes WHEN new.counts_as IS NOT NULL BEGIN
    INSERT INTO tallies VALUES (new.counts_as, new.keyset, new.denomination, 1)
        ON CONFLICT DO UPDATE SET count = count + 1;
END;
CREATE TRIGGER note_moved AFTER UPDATE ON notes WHEN old.counts_as IS NOT new.counts_as BEGIN
    UPDATE tallies SET count = count - 1
        WHERE state = old.counts_as AND keyset = old.keyset AND denomination = old.denomination;
    INSERT INTO tallies SELECT new.counts_as, new.keyset, new.denomination, 1 WHERE new.counts_as IS NOT NULL
        ON CONFLICT DO UPDATE SET count = count + 1;
END;
CREATE TRIGGER note_removed AFTER DELETE ON notes BEGIN
    UPDATE tallies SET count = count - 1
        WHERE state = old.counts_as AND keyset = old.keyset AND denomination = old.denomination;
END;

CREATE TABLE locked_tokens (
    operation INTEGER PRIMARY KEY,
    token BLOB NOT NULL,
    -- The serial whose spending shows that the token is claimed.
    telltale BLOB
) STRICT;
CREATE INDEX locked_tokens_by_telltale ON locked_tokens (telltale);

-- Of payments, and of the pointers before them. A key pays again only after its payment has failed or come back.
CREATE TABLE labels (
    operation INTEGER PRIMARY KEY,
    key TEXT NOT NULL,
    memo TEXT NOT NULL,
    -- Which of the key's tags the payment begins with.
    tag_index INTEGER NOT NULL,
    -- Another device has made it.
    is_recalled INTEGER NOT NULL
) STRICT;
CREATE INDEX labels_by_key ON labels (key);

-- The tokens that an operation takes whole or not at all, less those that it has refused.
CREATE TABLE whole_tokens (
    key BLOB PRIMARY KEY,
    operation INTEGER NOT NULL,
    serials BLOB NOT NULL
) STRICT;
CREATE INDEX whole_tokens_by_operation ON whole_tokens (operation);

-- The addresses that the member has given a restore, for locks whose records have no memo.
CREATE TABLE named_payees (payee BLOB PRIMARY KEY) STRICT;

-- Each gives the key of an account at the reserve.
CREATE TABLE payout_accounts (inputs_digest BLOB PRIMARY KEY) STRICT;

-- The restore notices that this device's requests have filed, or those that its restores found may have.
CREATE TABLE own_notices (id BLOB PRIMARY KEY) STRICT;

-- The payment requests that this device has made, and takes tokens for.
CREATE TABLE own_requests (salt BLOB PRIMARY KEY, request BLOB NOT NULL) STRICT;

-- Where the device stands among the slots of its requests. It has at most one row.
CREATE TABLE slots (id INTEGER PRIMARY KEY, block INTEGER NOT NULL, made INTEGER NOT NULL, paid INTEGER NOT NULL) STRICT;

-- The request that an operation pays, or takes a token for.
CREATE TABLE answers (
    operation INTEGER PRIMARY KEY,
    digest BLOB NOT NULL,
    request BLOB NOT NULL,
    is_for_a_shop INTEGER NOT NULL,
    acknowledgement BLOB NOT NULL DEFAULT x'00'
) STRICT;
CREATE INDEX answers_by_digest ON answers (digest);
CREATE INDEX unacknowledged ON answers (operation) WHERE is_for_a_shop AND acknowledgement = x'00';

-- The cheque of a payment, the id of its request, and the notes that prove it cashed.
CREATE TABLE cheques (
    operation INTEGER PRIMARY KEY,
    cheque BLOB NOT NULL,
    id BLOB NOT NULL,
    proof BLOB NOT NULL DEFAULT x'00'
) STRICT;

-- The open tokens that are yet to take their request's tag, each with the change that helps it to.
CREATE TABLE claims (operation INTEGER PRIMARY KEY, claim BLOB NOT NULL) STRICT;

-- Of the address and the requests that a copy had until it was restored.
CREATE TABLE retired_salts (salt BLOB PRIMARY KEY) STRICT;

-- The fee that the member was shown for an operation that brings money in.
CREATE TABLE quotes (operation INTEGER PRIMARY KEY, fee INTEGER NOT NULL) STRICT;

-- The accepted requests of redemptions, until the reserve has paid them.
CREATE TABLE unpaid_requests (id BLOB PRIMARY KEY, request BLOB NOT NULL) STRICT;

CREATE TABLE anchor (id INTEGER PRIMARY KEY, anchor BLOB NOT NULL) STRICT;

-- The answers that an unfinished search has had, with the count of accepted losses then, and their hash.
CREATE TABLE findings (leaps INTEGER NOT NULL, page BLOB NOT NULL, hash BLOB NOT NULL) STRICT;

-- The requests of the claimed locks that a search has listed without their tokens.
CREATE TABLE uncollected_locks (id BLOB PRIMARY KEY, operation INTEGER NOT NULL) STRICT;

-- The member's cash-out addresses. Each has its payee as it was typed, and the reserve's answer, as JSON.
-- One is waiting if it was paid to, and has not been seen empty since.
CREATE TABLE cash_outs (payee TEXT PRIMARY KEY, account BLOB NOT NULL, enrolled TEXT NOT NULL, is_waiting INTEGER NOT NULL) STRICT;

-- The payments with no key whose result may never have reached the member.
CREATE TABLE unshown (operation INTEGER PRIMARY KEY) STRICT;
