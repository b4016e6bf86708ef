# Bug 1019: former guardians could fill a guardian's memory with made-up rosters

**Mended, with no test.** A separate review found it by reading, and nobody has run it.

The seatings in a shown receipt need only the endorsements of t of any earlier roster, and each roster that they made was kept for good. `ShownReceipt::signers` now follows them in a copy, which ends with the check.
It costs a copy of the federation for each valid seating in a shown receipt. No interface shows how many rosters are kept.

## Leads from the same review, all untried

- t former guardians may make up a roster with f+1 present guardians in their true seats, so that f+1 attestations pass for a receipt. That would halt a mint whose restart has voided a partly signed request with no write-off.
- `find_era` and `may_drop` take eras that verify from the founding file. t founders can make those up, with a new reserve.
- A wallet that sleeps through any lost link, and then through replacements that leave at most f of its roster, may be stranded too.
- `recover restart 0` says "Era 1 has begun, by a restart" also if a handover has begun it. That was seen in a run.
