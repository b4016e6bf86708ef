-- Tables that release 0.5 lacks, and leaves alone. They start empty, so the version stays.

-- The orders and codes that a backup has, and whatever is due for a mark. See revocations.rs.
CREATE TABLE IF NOT EXISTS revocable (
    subject TEXT PRIMARY KEY,
    -- How often its revocation may still be filed. It is 0 if no backup has it.
    marks_left INTEGER NOT NULL,
    due TEXT CHECK (due IN ('revoked', 'granted')),
    -- Whether these books have seen a revocation of it in the ledger.
    was_revoked INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX IF NOT EXISTS due_marks ON revocable (due) WHERE due IS NOT NULL;

-- The last restore by another device that the running shop has heard of. See recall.rs.
CREATE TABLE IF NOT EXISTS restore_elsewhere (one INTEGER PRIMARY KEY CHECK (one = 1), notice BLOB) STRICT;
