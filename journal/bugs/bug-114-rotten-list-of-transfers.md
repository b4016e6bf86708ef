# Bug 114: after one flipped bit at the reserve, a restore missed a deposit

**Mended.**

**Who found it.** A tester, in a separate review of the fix for [bug 110](bug-110-rotten-receipt.md). It is older than that fix.

**How it showed.** A member had 1,000 in notes and an unclaimed deposit of 700. A bit flipped in the reserve's list of that payer's transfers. The reserve started, and signed the list without the deposit.
`restore` ended well, with 1,000, 3 times of 3. Of 286 flips in that table, 91 gave a wrong list.

**The cause.** The [check at a start](bug-87-reserve-forgets.md) never held those lists against the journal.

**The fix.** As it replays the journal, it looks for each transfer at its place in its payer's list, and stops if it is not there.

**The test.** reserve: `a_database_with_rot_in_a_payers_list_is_refused` failed before the fix.

**What it cost.** One look-up for each transfer at a start, which we have not timed. Such a reserve now stops, and no tool mends it. Rot that comes while it runs is noticed only at its next start.

In a separate review the first case was refused 3 times of 3, none of 190 flips in that table gave a wrong list, and no sound reserve refused to start after 335 kills.
