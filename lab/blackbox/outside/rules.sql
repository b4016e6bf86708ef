-- The promises, as questions to the tables. Each rule lists its cases, and says of each if it was `kept`.

-- The ledger, as the receipts show it.
CREATE TABLE requests AS
SELECT DISTINCT id, tag, filed, keyset, outputs, gain, payout, deposit FROM sent WHERE flaw IS NULL;

CREATE TABLE accepted AS
SELECT id, any_value(whole_id) AS whole_id, min(position) AS position FROM receipts GROUP BY id;

CREATE TABLE spends AS SELECT DISTINCT id, key FROM inputs;

CREATE TABLE tags AS SELECT id, tag, filed FROM requests UNION FROM second_tags;

-- Who took each note, transfer and tag, and where in the ledger.
CREATE TABLE taken AS
SELECT key, false AS of_tag, id, position, NULL::UUID AS filed FROM spends JOIN accepted USING (id)
UNION ALL SELECT DISTINCT key, false, NULL::UUID, 0, NULL::UUID FROM spent_before
UNION ALL SELECT tag, true, id, position, filed FROM tags JOIN accepted USING (id);

CREATE TABLE outstanding AS
SELECT position, (SELECT max(outstanding) FROM openings) + sum(gain) OVER (ORDER BY position) AS due
FROM (SELECT position, gain FROM accepted JOIN requests USING (id) UNION ALL SELECT 0, 0);

-- Requests that spend more than was ever outstanding. Only leaked keys can make one.
CREATE TABLE overdrafts AS SELECT id FROM requests WHERE -gain > (SELECT max(due) FROM outstanding);

-- Where an overdraft closed the run's one keyset, if any did. Such a run must have no payout before that,
-- so it is the first position that has no receipt.
CREATE TABLE closing AS
SELECT min(position) + 1 AS position FROM (SELECT position FROM accepted UNION SELECT position FROM openings)
WHERE position + 1 NOT IN (SELECT position FROM accepted) HAVING EXISTS (FROM overdrafts);

-- Where each amendment was carried. Only the heads show that, so chain.py fills it in.
CREATE TABLE carried (link INT, position UBIGINT);

-- How many changes and payouts the requests and amendments account for. All other changes are acknowledgements.
CREATE VIEW counted AS
SELECT position, (SELECT max(position) FROM openings) + sum(changes) OVER (ORDER BY position) AS explained,
       count(payout) OVER (ORDER BY position) AS payouts
FROM (SELECT position, 1 AS changes, payout FROM accepted LEFT JOIN requests USING (id)
      UNION ALL SELECT position, 1, NULL FROM carried
      UNION ALL SELECT position, 1, NULL FROM closing UNION ALL SELECT 0, 0, NULL);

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

-- What each read shows: "spent" from f+1 guardians, as an old gateway gives it, and "unspent" from t.
CREATE TABLE settled AS
SELECT nonce, key, present, filed, id, s.position, count(DISTINCT guardian) AS signers
FROM readings JOIN sheets s USING (sheet) GROUP BY ALL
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
    WHEN 202 THEN id IN (SELECT r.id FROM tags r JOIN taken t ON t.key = r.tag
                         WHERE of_tag AND t.id != r.id) END AS kept
FROM (SELECT DISTINCT id, conflict FROM refusals WHERE conflict NOT IN (203, 204, 205));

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

-- 3: a read that says spent has t signers
SELECT nonce, key, signers, signers >= (SELECT max(guardians - f) FROM openings) AS kept FROM settled WHERE present;

-- 3: an honest guardian's reading is exactly the ledger at its position
SELECT nonce, guardian, bool_and(present = coalesce(t.position <= r.position, false)
       AND (s.id IS NULL OR (s.filed, s.id, s.position) IS NOT DISTINCT FROM (t.filed, t.id, t.position))) AS kept
FROM honest_readings r JOIN sheets s USING (sheet) LEFT JOIN taken t USING (key) GROUP BY nonce, guardian;

-- 4: only a valid request that a member sent is accepted
SELECT id, id IN (SELECT id FROM requests) AS kept FROM accepted;

-- 4: the ledger has no change but the members' requests, and one acknowledgement for each payout
SELECT position, position::HUGEINT - explained AS unexplained, payouts, unexplained <= payouts AS kept
FROM (SELECT DISTINCT position FROM honest_marks) m ASOF JOIN counted c USING (position);

-- 4: each guardian's unpaid payouts are those that the ledger has not acknowledged
SELECT guardian, position, unpaid, payouts - (position::HUGEINT - explained) AS due, unpaid = due AS kept
FROM books ASOF JOIN counted USING (position) WHERE unpaid IS NOT NULL;

-- 4: each guardian's notes outstanding are its deposits, less redemptions and fees
SELECT guardian, position, outstanding, backing, outstanding = backing AS kept FROM books WHERE backing IS NOT NULL;

-- 4: a report calls a keyset closed from an overdraft on, and never before
SELECT guardian, position, closed_keysets,
       closed_keysets = (SELECT count(*) FROM closing c WHERE c.position <= b.position) AS kept
FROM books b WHERE closed_keysets IS NOT NULL;

-- 4: only a closed keyset refuses new notes (203), or a redemption that would overdraw it (204)
SELECT id, conflict, EXISTS (FROM closing) AND CASE conflict
    WHEN 203 THEN id IN (SELECT id FROM requests WHERE outputs > 0)
    WHEN 204 THEN id IN (SELECT id FROM requests WHERE outputs = 0
                         AND -gain > (SELECT arg_max(due, position) FROM outstanding)) END AS kept
FROM (SELECT id, conflict FROM refusals
      UNION SELECT id, conflict FROM words w WHERE NOT was_cheating(w.clock, w.us, w.guardian))
WHERE conflict IN (203, 204);

-- 4: no accepted request overdraws a keyset, or gets notes in a closed one
SELECT id, position, due >= 0 AND (outputs = 0 OR position < ALL (FROM closing)) AS kept
FROM accepted JOIN requests USING (id) JOIN outstanding USING (position);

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

-- 4: what the reserve calls paid is in its journal
SELECT id, id IN (SELECT key FROM journal WHERE is_payout) AS kept FROM called_paid;

-- rotation: every amendment has its place in the signed heads
SELECT DISTINCT link, link IN (SELECT link FROM carried) AS kept FROM amendments;

-- rotation: a keyset gives new notes only from its activation until its retirement
SELECT id, bool_and((a.position < c.position) = is_retired) AS kept
FROM accepted a JOIN requests USING (id) JOIN keyset_changes USING (keyset) JOIN carried c USING (link)
WHERE outputs > 0 GROUP BY id;

-- rotation: only a request for notes of a retired keyset is refused for that (205)
SELECT DISTINCT id, outputs > 0 AND keyset IN (SELECT keyset FROM keyset_changes WHERE is_retired) AS kept
FROM refusals LEFT JOIN sent USING (id) WHERE conflict = 205;

-- payouts: the ledger never holds more than 11,428 that are unacknowledged
SELECT position, payouts - (position::HUGEINT - explained) AS unpaid, unpaid <= 11_428 AS kept
FROM counted WHERE position > 0;

-- payouts: only a redemption is told that there is no room
SELECT id, id IN (SELECT id FROM requests WHERE payout IS NOT NULL) AS kept FROM (
    SELECT id FROM deferrals d WHERE NOT was_cheating(d.clock, d.us, d.guardian)
    UNION ALL SELECT id FROM responses JOIN calls USING (clock, number)
              JOIN (SELECT DISTINCT body, id FROM sent) USING (body) WHERE error = 303);

-- durability: the reserve's journal never loses a line
SELECT DISTINCT key, key IN (SELECT key FROM journal WHERE copy = -1) AS kept
FROM journal WHERE copy != -1 AND EXISTS (FROM journal WHERE copy = -1);

-- 5: every valid request ends in a receipt or a final refusal
-- A generator that drops an answer later asks only to collect it, which is in vain if a closed keyset refused it.
-- So it may give up on such a request if its last submission was answered, and it has tried to collect since.
-- A copy that went to a second gateway is dropped when the first one's refusal comes, and that is its answer.
WITH submitted AS (
    SELECT clock, id, called_us, status FROM calls JOIN (SELECT DISTINCT body, id FROM sent) USING (body)
    LEFT JOIN responses USING (clock, number)),
in_vain AS (
    SELECT g.* FROM gave_up g ASOF JOIN submitted s ON g.clock = s.clock AND g.id = s.id AND g.us >= s.called_us
    WHERE (status = 200 OR status IS NULL AND EXISTS (
        FROM refusals r WHERE r.clock = g.clock AND r.id = g.id AND r.us BETWEEN s.called_us AND g.us))
    AND g.id IN (SELECT id FROM refusals WHERE conflict = 203)
    AND EXISTS (FROM collects c WHERE c.clock = g.clock AND c.id = g.id AND c.us BETWEEN s.called_us AND g.us))
SELECT id, id IN (SELECT id FROM accepted UNION ALL SELECT id FROM refusals)
       AND id NOT IN (SELECT id FROM (FROM gave_up EXCEPT FROM in_vain)) AS kept
FROM (SELECT id FROM requests UNION SELECT id FROM gave_up);

-- 5: whoever gets no answer is told to try again
SELECT clock, number, status, error, (status, error) IN ((503, 301), (504, 302), (503, 303)) AS kept
FROM responses WHERE status NOT IN (200, 400, 413);

-- 5: a guardian calls the mint ready only if a quorum was live in the last 5 s
-- A second is added on each side, which is how long the prober waits for a report.
SELECT r.guardian, r.us, count(DISTINCT b.guardian) AS live, live >= (SELECT max(guardians - f) FROM openings) AS kept
FROM (FROM readies WHERE clock = -1) r
LEFT JOIN (FROM books WHERE clock = -1) b ON b.us BETWEEN r.asked_us - 6_000_000 AND r.us + 1_000_000
GROUP BY r.guardian, r.us;

-- 5: under load, an honest guardian calls the mint ready only if the ledger has moved in the last 5 s
-- The load lasts until the generator first rests for 2 s, which the prober's clock shows to within 3 s.
-- A mint that has had no quorum for 3 s has its 5 s anew, since no request could reach it meanwhile.
WITH seen AS (FROM books WHERE clock = -1),
quorums AS (SELECT us FROM seen QUALIFY count(DISTINCT guardian) OVER (ORDER BY us RANGE 1_000_000 PRECEDING)
            >= (SELECT max(guardians - f) FROM openings)),
moves AS (SELECT min(us) AS us FROM (SELECT us, max(position) OVER (ORDER BY us) AS best FROM seen) GROUP BY best
          UNION SELECT us FROM quorums QUALIFY us > lag(us) OVER (ORDER BY us) + 3_000_000),
rests AS (SELECT us FROM sent WHERE clock = 0 QUALIFY lead(us, 1, us + 2_000_001) OVER (ORDER BY us) > us + 2_000_000)
SELECT guardian, r.us, r.asked_us - m.us AS still_us, still_us <= 6_000_000 AS kept
FROM readies r ASOF JOIN moves m ON r.us + 1_000_000 >= m.us
WHERE clock = -1 AND guardian NOT IN (SELECT guardian FROM cheats) AND NOT EXISTS (FROM closing)
AND r.us - (SELECT min(us) FROM seen) < (SELECT min(us) FROM rests) - 3_000_000;

-- logs: no guardian is more than three epochs' blocks beyond the newest certified checkpoint
-- Honest guardians are given two seconds to show that they know of a newer one. A cheat may keep one to itself.
WITH newest AS (SELECT us, max(certified_epoch) OVER (ORDER BY us) AS epoch FROM statuses
                WHERE guardian NOT IN (SELECT guardian FROM cheats))
SELECT s.guardian, s.height, epoch, s.height <= c.height + 3 * (SELECT max(epoch_blocks) FROM openings) AS kept
FROM statuses s ASOF JOIN newest n ON s.us + 2_000_000 >= n.us
JOIN (SELECT DISTINCT epoch, height FROM checkpoints) c USING (epoch);

-- 6: no note's signature was seen when it was issued, and no serial was shown as a tag
SELECT key, signature NOT IN (SELECT signature FROM blind_signatures) AND key NOT IN (SELECT tag FROM tags) AS kept
FROM inputs WHERE signature IS NOT NULL;

-- 7: a valid request is never rejected, and a bad copy gets its error
-- A retired keyset decides a request by its id alone, so a copy with a false signature may get that refusal.
-- A deposit must be attested anew once one of its signers is replaced.
SELECT body, flaw, status, error, CASE WHEN status != 200 THEN error = flaw OR error = 113 AND body IN (FROM outdated)
       ELSE flaw IS NULL OR flaw IN (111, 112) AND id IN (SELECT id FROM refusals WHERE conflict = 205) END AS kept
FROM responses JOIN calls USING (clock, number) JOIN (SELECT DISTINCT body, id, flaw FROM sent) USING (body)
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

-- 8: a guardian says that it has lost its disk if that was emptied or rolled back
SELECT guardian, bool_or(lost_disk) AS kept FROM statuses
WHERE guardian IN (SELECT guardian FROM lost_disks) GROUP BY guardian;

-- restarts: an honest guardian says that it has lost its disk only if that was harmed since it last served
-- It goes on saying so until it restarts, so only each new alarm counts. That was raised after the status before it.
-- Where a record has no times for a guardian's faults, any lost disk excuses it.
-- Faults are noted as if the load began with the record. It begins with the first call, about a second later.
-- A fault may also come late. If its guardian was serving when it was due, it lasts at least until that one is seen to stop.
WITH planned AS (
    SELECT guardian, from_us + late_us AS from_us, until_us + late_us AS until_us
    FROM harmed_disks, (SELECT min(called_us) AS late_us FROM calls WHERE clock = 0)),
stops AS (SELECT guardian, us FROM absences WHERE clock = -1),
watched AS (SELECT guardian, us, true AS serves FROM books WHERE clock = -1 UNION ALL SELECT *, false FROM stops),
harms AS (
    SELECT p.guardian, from_us, if(serves, greatest(until_us, s.us), until_us) AS until_us
    FROM planned p ASOF LEFT JOIN watched w ON p.guardian = w.guardian AND from_us >= w.us
    ASOF LEFT JOIN stops s ON p.guardian = s.guardian AND from_us < s.us),
looks AS (
    SELECT guardian, us, lag(us, 1, 0) OVER own AS before_us,
           lost_disk AND (NOT lag(lost_disk, 1, false) OVER own OR height < lag(height) OVER own) AS is_alarm
    FROM statuses WHERE guardian NOT IN (SELECT guardian FROM cheats) WINDOW own AS (PARTITION BY guardian ORDER BY us))
SELECT l.guardian, l.us, b.us AS served_us, NOT is_alarm
       OR EXISTS (FROM harms h WHERE h.guardian = l.guardian AND from_us <= l.us AND until_us > coalesce(b.us, 0))
       OR l.guardian IN (FROM lost_disks EXCEPT SELECT guardian FROM harmed_disks) AS kept
FROM looks l ASOF LEFT JOIN (FROM books WHERE clock = -1) b ON l.guardian = b.guardian AND l.before_us >= b.us;

-- restarts: no guardian halts for lost history
SELECT guardian, NOT bool_or(is_halted) AS kept FROM statuses GROUP BY guardian;
