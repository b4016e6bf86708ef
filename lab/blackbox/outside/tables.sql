-- What a record is boiled down to. A UUID here is just the first 16 bytes of a key or a hash.
-- Times are in microseconds, and compare only within one `clock`.

CREATE TABLE openings (part INT, parts INT, guardians INT, f INT, position UBIGINT, head TEXT, outstanding UBIGINT,
                       keyset TEXT, epoch_blocks UBIGINT);
CREATE TABLE amendments (link INT, id TEXT, seats BOOL);
CREATE TABLE keyset_changes (link INT, keyset TEXT, is_retired BOOL);
CREATE TABLE spent_before (key UUID);
CREATE TABLE cheats (clock INT, guardian INT, from_us HUGEINT, until_us HUGEINT);
CREATE TABLE lost_disks (guardian INT);
-- When a guardian was down to have its disk harmed, by the watcher's clock, had the load begun at once.
CREATE TABLE harmed_disks (guardian INT, from_us BIGINT, until_us BIGINT);

-- Each copy of a request that was sent. `flaw` is the error that it deserves. `filed` stands for
-- what its record must hold, and `gain` is what it adds to the notes outstanding.
CREATE TABLE sent (clock INT, us BIGINT, body UUID, flaw INT, id UUID, tag UUID, filed UUID, keyset TEXT,
                   outputs INT, gain HUGEINT, payout UUID, deposit UUID);
-- `key` is a note's serial, or a deposit's transfer, which has no signature.
CREATE TABLE inputs (id UUID, key UUID, signature UUID);
CREATE TABLE second_tags (id UUID, tag UUID, filed UUID);
-- Copies whose deposit a guardian has attested that was later replaced.
CREATE TABLE outdated (body UUID);
CREATE TABLE calls (clock INT, called_us BIGINT, number UBIGINT, body UUID);
CREATE TABLE collects (clock INT, us BIGINT, id UUID);
CREATE TABLE responses (clock INT, number UBIGINT, status INT, error INT);

CREATE TABLE receipts (clock INT, us BIGINT, id UUID, whole_id TEXT, position UBIGINT, payout UUID,
                       outputs INT, signatures UUID);
CREATE TABLE blind_signatures (signature UUID);
CREATE TABLE refusals (clock INT, us BIGINT, id UUID, conflict INT);
CREATE TABLE gave_up (clock INT, us BIGINT, id UUID);

-- What single guardians signed. `said` is 'accepted', 'refused' or 'shares'.
CREATE TABLE words (clock INT, us BIGINT, guardian INT, id UUID, said TEXT, position UBIGINT, content UUID,
                    conflict INT);
CREATE TABLE marks (clock INT, us BIGINT, guardian INT, position UBIGINT, head TEXT);
CREATE TABLE bad_shares (clock INT, us BIGINT, guardian INT, id UUID);
CREATE TABLE accused (guardian INT);
-- Notices that there is no room for a payout.
CREATE TABLE deferrals (clock INT, us BIGINT, guardian INT, id UUID);
-- Frames that are neither notices nor a bulletin of their sender's.
CREATE TABLE junk (clock INT, us BIGINT, guardian INT);

-- Guardians that give the same answers share a `sheet`. `filed` and what follows it are for tags.
CREATE TABLE questions (clock INT, asked_us BIGINT, nonce UUID, key UUID, of_tag BOOL, believed BOOL);
CREATE TABLE readings (clock INT, asked_us BIGINT, us BIGINT, nonce UUID, guardian INT, position UBIGINT, sheet UUID);
CREATE TABLE sheets (sheet UUID, key UUID, present BOOL, filed UUID, id UUID, position UBIGINT);

-- A guardian's last word has `unpaid`, and its reports have what follows that. `backing` is deposits less
-- redemptions and fees.
CREATE TABLE books (clock INT, asked_us BIGINT, us BIGINT, guardian INT, position UBIGINT, outstanding HUGEINT,
                    unpaid HUGEINT, backing HUGEINT, closed_keysets UBIGINT);
-- Each time that a guardian's `/ready` said yes.
CREATE TABLE readies (clock INT, asked_us BIGINT, us BIGINT, guardian INT);
CREATE TABLE absences (clock INT, us BIGINT, guardian INT);
CREATE TABLE checkpoints (guardian INT, epoch UBIGINT, height UBIGINT, content UUID);
-- What a guardian's `/status` said. Nobody signs it.
CREATE TABLE statuses (us BIGINT, guardian INT, is_halted BOOL, lost_disk BOOL, height UBIGINT, certified_epoch UBIGINT);

-- The mint's lines in the reserve's journal. Each generator keeps a `copy`, and so does the prober.
-- `key` is a transfer or a request id, and `content` stands for the deposit or the payout.
CREATE TABLE journal (copy INT, is_payout BOOL, key UUID, content UUID, amount UBIGINT);
-- Requests that the reserve has called paid, other than in its journal.
CREATE TABLE called_paid (id UUID);

-- What was checked on the spot, such as signatures. `flaw` says where it failed.
CREATE TABLE verified (promise TEXT, rule TEXT, cases BIGINT, flaw TEXT);
