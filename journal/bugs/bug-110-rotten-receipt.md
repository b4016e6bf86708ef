# Bug 110: one flipped bit at the reserve made the audit report a shortfall that did not exist

**Mended,** in that the reserve now stops and says so, as for [bug 87](bug-87-reserve-forgets.md).

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** With one bit flipped in a payout's receipt in `reserve.sqlite`, the reserve started and signed the rotten page. The audit said "NOT backed" of a sound mint, after 28 of 40 random flips within the journal's movements.

**The cause.** A start checked a movement's id and its effect on balances. Neither covers its signatures or a payout's position, which are most of its bytes. To an audit, a payout with a bad receipt is a theft.

**The fix.** Each row of the journal has a checksum of its id and movement, as refusals had. A start checks them all. So does each page of the journal before it is signed, for rot that comes while the reserve runs.

**The test.** reserve: `a_movement_with_any_byte_rotten_is_not_shown_and_stops_the_next_start`, which failed with a checksum that left the movement out.
The tester's case again: the reserve refused to start after 40 of 40 flips, and both audits without a flip said "fully backed".

**What it cost.** Version 5 of the database, which does not read version 4. A few bytes for each movement, and a hash when it is written, shown, or checked at a start. That was not timed.
A reserve with a rotten signature used to go on paying, and now stops until it is given a sound copy. There is still no tool to mend a row.

In a separate review no sound reserve refused to start after 377 kills, and none of 1,145 flips in the journal gave a wrong answer. It found [bug 114](bug-114-rotten-list-of-transfers.md).
