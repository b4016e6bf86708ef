-- The promises, as questions to the tables. Each rule lists its cases, and says of each if it was `kept`.

-- The ledger, as the receipts show it.
CREATE TABLE requests AS
SELECT DISTINCT id, tag, filed, outputs, gain, payout, deposit FROM sent WHERE flaw IS NULL;

CREATE TABLE accepted AS
SELECT id, any_value(whole_id) AS whole_id, min(position) AS position FROM receipts GROUP BY id;

CREATE TABLE spends AS SELECT DISTINCT id, key FROM inputs;

-- Who took each note, transfer and tag, and where in the ledger.
CREATE TABLE taken AS
SELECT key, false AS of_tag, id, position, NULL::UUID AS filed FROM spends JOIN accepted USING (id)
UNION ALL SELECT DISTINCT key, false, NULL::UUID, 0, NULL::UUID FROM spent_before
UNION ALL SELECT tag, true, id, position, filed FROM requests JOIN accepted USING (id);

CREATE TABLE outstanding AS
SELECT position, (SELECT max(outstanding) FROM openings) + sum(gain) OVER (ORDER BY position) AS due
FROM (SELECT position, gain FROM accepted JOIN requests USING (id) UNION ALL SELECT 0, 0);

-- A lie can take as long to arrive as a member waits, which is 30 s.
CREATE MACRO was_cheating(at_clock, at_us, who) AS EXISTS (
    FROM cheats c WHERE c.clock = at_clock AND c.guardian = who
    AND at_us BETWEEN c.from_us - 1_000_000 AND c.until_us + 30_000_000);

CREATE TABLE honest_marks AS FROM marks m WHERE NOT was_cheating(m.clock, m.us, m.guardian);
CREATE TABLE honest_readings AS FROM readings r WHERE NOT was_cheating(r.clock, r.us, r.guardian);

CREATE TABLE judged_words AS
SELECT w.*, coalesce(CASE said
    WHEN 'accepted' THEN w.position = a.position AND content IS NOT DISTINCT FROM payout
    WHEN 'shares' THEN a.id IS NOT NULL
    WHEN 'refused' THEN a.id IS NULL END, false) AS is_true
FROM words w LEFT JOIN accepted a USING (id) LEFT JOIN requests USING (id);

-- What a client may conclude from each read: "spent" from f+1 guardians, and "unspent" from t.
CREATE TABLE settled AS
SELECT nonce, key, present, filed, id, s.position FROM readings JOIN sheets s USING (sheet) GROUP BY ALL
HAVING count(DISTINCT guardian) >= CASE WHEN present THEN (SELECT max(f) + 1 FROM openings)
                                        ELSE (SELECT max(guardians - f) FROM openings) END;

-- Each read of a thing, with the moment from which its client held a receipt that took it.
CREATE TABLE reads AS
SELECT q.*, s.present, t.position IS NOT NULL AS was_taken,
       (s.filed, s.id, s.position) IS NOT DISTINCT FROM (t.filed, t.id, t.position) AS is_its_record,
       CASE WHEN t.position = 0 THEN 0 ELSE held.us END AS held_us
FROM questions q LEFT JOIN settled s USING (nonce, key) LEFT JOIN taken t USING (key, of_tag)
LEFT JOIN (SELECT clock, id, min(us) AS us FROM receipts GROUP BY ALL) held
       ON held.id = t.id AND held.clock = q.clock;

-- Each answer of a guardian's, with the furthest position that it had signed before it was asked.
CREATE TABLE answered AS
WITH signed AS (
    SELECT clock, guardian, us, max(position) OVER (PARTITION BY clock, guardian ORDER BY us) AS before
    FROM (SELECT clock, guardian, us, position FROM honest_marks
          UNION ALL SELECT clock, guardian, us, position FROM books)),
answers AS (
    SELECT clock, guardian, asked_us, position FROM honest_readings
    UNION ALL SELECT clock, guardian, asked_us, position FROM books WHERE asked_us IS NOT NULL)
SELECT a.*, before FROM answers a
ASOF JOIN signed s ON a.clock = s.clock AND a.guardian = s.guardian AND a.asked_us > s.us;

-- record: every generator's part is there, once
SELECT parts, count(*) = parts AND count(DISTINCT part) = parts AS kept
FROM openings GROUP BY parts, position, head, outstanding;

-- 1: a note is spent at most once
SELECT key, count(*) AS spends, spends = 1 AS kept FROM taken WHERE NOT of_tag GROUP BY key;

-- 1: a tag is used at most once
SELECT key, count(*) AS uses, uses = 1 AS kept FROM taken WHERE of_tag GROUP BY key;

-- 1: a request is refused only if another has won its note or its tag
SELECT id, conflict, CASE conflict
    WHEN 201 THEN id IN (SELECT s.id FROM spends s JOIN taken t USING (key)
                         WHERE NOT of_tag AND t.id IS DISTINCT FROM s.id)
    WHEN 202 THEN id IN (SELECT r.id FROM requests r JOIN taken t ON t.key = r.tag
                         WHERE of_tag AND t.id != r.id) END AS kept
FROM (SELECT DISTINCT id, conflict FROM refusals);

-- 1: the other notes of a refused request stay unspent
SELECT key, NOT present AS kept FROM reads
WHERE NOT was_taken AND key IN (SELECT key FROM spends JOIN refusals USING (id));

-- finality: a refused request is never accepted
SELECT DISTINCT id, id NOT IN (SELECT id FROM accepted) AS kept FROM refusals;

-- retries: a request that is sent again has the same position and signatures
SELECT id, count(DISTINCT position) = 1 AND count(DISTINCT signatures) <= 1 AS kept
FROM receipts GROUP BY id HAVING count(*) > 1;

-- retries: a guardian that is asked again gives the same shares
SELECT id, guardian, count(DISTINCT content) = 1 AS kept FROM words w
WHERE said = 'shares' AND NOT was_cheating(w.clock, w.us, w.guardian) GROUP BY id, guardian HAVING count(*) > 1;

-- 2: a receipt comes with its payout, and with a signature on each output
SELECT id, bool_and(r.payout IS NOT DISTINCT FROM q.payout) AND bool_or(r.outputs = q.outputs) AS kept
FROM receipts r JOIN requests q USING (id) GROUP BY id;

-- 2: a saved request is still found under its tag, with the right record
SELECT key, present AND is_its_record AS kept FROM reads WHERE of_tag AND held_us < asked_us;

-- 3: no two requests have one position
SELECT position, count(*) = 1 AND position > (SELECT max(position) FROM openings) AS kept
FROM accepted GROUP BY position;

-- 3: honest guardians have one head at each position
SELECT position, count(DISTINCT head) = 1 AS kept
FROM (SELECT position, head FROM honest_marks UNION SELECT position, head FROM openings) GROUP BY position;

-- 3: honest guardians state only the ledger's outcomes, and give shares only for accepted requests
SELECT id, guardian, said, is_true AS kept FROM judged_words w WHERE NOT was_cheating(w.clock, w.us, w.guardian);

-- 3: a request is ordered after every receipt that its client held when it sent it
WITH held AS (SELECT clock, us, max(position) OVER (PARTITION BY clock ORDER BY us) AS before FROM receipts),
first_sent AS (SELECT id, clock, min(us) AS us FROM sent GROUP BY ALL)
SELECT id, position, before, position > before AS kept FROM first_sent s JOIN accepted USING (id)
ASOF JOIN held ON s.clock = held.clock AND s.us > held.us;

-- 3: guardians have one checkpoint for each epoch
SELECT epoch, count(DISTINCT content) = 1 AS kept FROM checkpoints GROUP BY epoch;

-- 3: a read is never older than a receipt that its client holds
SELECT nonce, key, present AS kept FROM reads WHERE held_us < asked_us;

-- 3: a read is settled once, shows nothing that never happened, and is what its client believed
SELECT nonce, key, count(*) = 1 AND bool_and(
    coalesce(present = coalesce(believed, present), false) AND (was_taken OR NOT present)) AS kept
FROM reads GROUP BY nonce, key;

-- 3: an honest guardian's reading is exactly the ledger at its position
SELECT nonce, guardian, bool_and(present = coalesce(t.position <= r.position, false)
       AND (s.id IS NULL OR (s.filed, s.id, s.position) IS NOT DISTINCT FROM (t.filed, t.id, t.position))) AS kept
FROM honest_readings r JOIN sheets s USING (sheet) LEFT JOIN taken t USING (key) GROUP BY nonce, guardian;

-- 4: only a valid request that a member sent is accepted
SELECT id, id IN (SELECT id FROM requests) AS kept FROM accepted;

-- 4: the ledger has no change but the members' requests, and one acknowledgement for each payout
WITH counted AS (
    SELECT position, row_number() OVER (ORDER BY position) AS changes,
           count(payout) OVER (ORDER BY position) AS payouts, (SELECT max(position) FROM openings) AS start
    FROM accepted LEFT JOIN requests USING (id))
SELECT position, position::HUGEINT - start - changes AS unexplained,
       payouts, unexplained <= payouts AS kept
FROM (SELECT DISTINCT position FROM honest_marks) m ASOF JOIN counted c USING (position);

-- 4: each guardian's notes outstanding are the sum of the accepted requests
SELECT guardian, position, outstanding, due, outstanding = due AS kept
FROM books ASOF JOIN outstanding USING (position);

-- 4: the reserve holds at least the notes outstanding
SELECT copy, sum(CASE WHEN is_payout THEN -amount::HUGEINT ELSE amount END) AS balance,
       balance >= (SELECT arg_max(due, position) FROM outstanding) AS kept
FROM journal WHERE copy = -1 OR (SELECT max(parts) FROM openings) = 1 AND copy = (SELECT min(copy) FROM journal)
GROUP BY copy;

-- 4: a credited deposit is in the reserve's journal, and is credited once
SELECT deposit, count(*) = 1 AND deposit IN (SELECT content FROM journal WHERE NOT is_payout) AS kept
FROM requests JOIN accepted USING (id) WHERE deposit IS NOT NULL GROUP BY deposit;

-- 4: a redemption is paid, to its account and in full
SELECT id, (id, payout) IN (SELECT (key, content) FROM journal WHERE is_payout) AS kept
FROM requests JOIN accepted USING (id) WHERE payout IS NOT NULL;

-- 4: the reserve pays only on a receipt, and only once
SELECT copy, key, count(*) = 1 AND (key, content) IN (SELECT (id, payout) FROM receipts WHERE payout IS NOT NULL) AS kept
FROM journal WHERE is_payout GROUP BY copy, key, content;

-- durability: the reserve's journal never loses a line
SELECT DISTINCT key, key IN (SELECT key FROM journal WHERE copy = -1) AS kept
FROM journal WHERE copy != -1 AND EXISTS (FROM journal WHERE copy = -1);

-- 5: every valid request ends in a receipt or a final refusal
SELECT id, id IN (SELECT id FROM accepted UNION ALL SELECT id FROM refusals)
       AND id NOT IN (SELECT id FROM gave_up) AS kept
FROM (SELECT id FROM requests UNION SELECT id FROM gave_up);

-- 5: whoever gets no answer is told to try again
SELECT clock, number, status, error, (status, error) IN ((503, 301), (504, 302)) AS kept
FROM responses WHERE status NOT IN (200, 400, 413);

-- 6: no note's signature was seen when it was issued, and no serial was shown as a tag
SELECT key, signature NOT IN (SELECT signature FROM blind_signatures) AND key NOT IN (SELECT tag FROM requests) AS kept
FROM inputs WHERE signature IS NOT NULL;

-- 7: a valid request is never rejected, and a bad copy gets its error
SELECT body, flaw, status, error, CASE WHEN status = 200 THEN flaw IS NULL ELSE error = flaw END AS kept
FROM responses JOIN calls USING (clock, number) JOIN (SELECT DISTINCT body, flaw FROM sent) USING (body)
WHERE status IN (200, 400, 413);

-- 7: only guardians that were made to cheat are accused
SELECT guardian, guardian NOT IN (SELECT guardian FROM accused) AS kept
FROM (SELECT unnest(range(guardians)) AS guardian FROM openings GROUP BY guardians)
WHERE guardian NOT IN (SELECT guardian FROM cheats);

-- liars: a guardian that gave a bad share or a false outcome is named
SELECT guardian, guardian IN (SELECT guardian FROM accused) AS kept
FROM (SELECT guardian FROM bad_shares UNION SELECT guardian FROM judged_words WHERE NOT is_true);

-- signatures: a bad share or a bad bulletin comes only from a cheat
SELECT *, was_cheating(b.clock, b.us, b.guardian) AS kept FROM (FROM bad_shares UNION ALL BY NAME FROM junk) b;

-- restarts: a guardian never answers from before a position that it has signed
SELECT *, position >= before AS kept FROM answered WHERE guardian NOT IN (SELECT guardian FROM lost_disks);

-- 8: nor does a guardian whose disk was emptied or rolled back
SELECT *, position >= before AS kept FROM answered WHERE guardian IN (SELECT guardian FROM lost_disks);
