# Bug 1081: a reversal undoes an equal credit of a few days before, and its own is listed

**Mended.** Found by a separate test of the bank's files.

**How it showed.** A member pays 50.00 on Monday and on Wednesday, with no ids that tell the two apart. Wednesday's statement reverses the second. Monday's is undone, and Wednesday's is listed as a look-alike. The member has their 50.00 once the keeper assigns that.

**The cause.** Wednesday's credit may be a second sight of Monday's. To set the reversal against it would then leave the member with money that the bank has taken back.

**The fix.** Two credits are no look-alikes if statements with closing balances have booked them on different days. A notification may give a transfer another day, but a balance that includes it has fixed that. Both are then credited, and the reversal undoes one, in any order of entries and files.
A rule for reversals alone would have failed where the reversal comes before its credit.

**With notifications.** If either credit also came under a reference that only a notification has, that sighting was like both, and had the second listed. The files cannot tell which of the two it is, but they can count. `look_alikes.rs` lets a statement's entry pass another sighting in two cases:

- That is only a listed notification, so nobody has had its money.
- It has a *twin*: a listed entry of a statement, booked beside the new one, that can repeat no other credit. Whichever of the two the sighting is, its member has not had the other.

The listed ones then say that a credit like them has been made since, because the keeper may have meant to assign one.

**What failed.** The drawn histories broke the first version. A keeper who cannot tell equal credits apart may assign the wrong one, and the right one was then overtaken, and so paid too. Neither case now holds within a month of an equal credit that the keeper has assigned.

**What was rejected.** Matching a notification with the statement's entry of the same day pays too much at a bank whose notifications run two days ahead, for a member who pays every two days. Hence "no other credit".
Dismissing the twin by itself would lose money unseen if the notification's transfer is a third one.

**Where the files do not tell.** With a notification of Monday and only Wednesday's statement, one transfer that was reversed and two of which one was reversed leave the same files. The member then holds nothing, which is right for the first, and Wednesday's credit is listed with that note. Monday's statement settles it with no decision. Twins in a batch, and several that may repeat the same credits, stay listed too.

**The cost.** A statement's entry that has look-alikes takes up to two more searches for each. No table changes.

**The tests.** reserve-server: `a_reversal_leaves_an_equal_credit_of_an_earlier_statement_alone`, `only_two_balances_on_two_days_tell_equal_credits_apart`, and `tests/equal_credits.rs`, which has every order of the three files, and 1,000 drawn histories in which nobody may get more than was shown.
