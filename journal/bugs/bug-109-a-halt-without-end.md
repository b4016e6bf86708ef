# Bug 109: a halt for a member's receipt never ends

**Mended** by [the signed restart](../signed-restart.md). An earlier fix was built, and undone.

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** One guardian was stopped a request early, and six went back to backups. An operator showed a deposit's receipt with `proof show`, and all seven halted. With the true folders back the mint served.
The one followed it past the receipt and stayed halted, in 3 runs of 3. This is beyond f.

**The cause.** Only finding the request ends a halt. Records are filed by tag, and a member's receipt comes without the summary that has the tag. So unless it was a redemption's, the ledger could never tell.

**The test.** federation: `a_halt_for_a_members_receipt_ends_with_a_restart` failed. `a_halt_for_a_members_receipt_stays_on_another_history` guards the other side.

**What was tried.** A halted guardian searched its whole ledger for a record with the receipt's id and position. In the tester's case it then went live unaided, and a halt stayed on a ledger that had the request one place later.

But a tester, in a separate review of that fix, replayed the receipt's own request just as the receipt was shown, to a restored mint that was one request short. It landed at the same position on the false history.
Every halt ended, in 4 runs of 4 in which guardians had halted, and a note was spent twice. Without the fix no halt ended. That is worse than one guardian that needs an empty folder, so we took it out.

The heads in the receipt's attestations would tell the two histories apart, but a ledger keeps only its newest. A separate review then saw no halt end, in six such runs. Receipts that can be looked up have [the same limit](../../docs/security.md#what-is-not-promised), as before.

**The cure.** A restart moves a saved halt to the quarantine if its receipt is no later than the new era's start. t operators have chosen the history up to there, and the command shows them each halt before they sign.
The file's format is unchanged, so this holds for a halt that `977a911` saved. The test now makes a restart, and then relies on the guardian that was halted.

We thought again about ending it unaided, when the ledger passes through the head that f+1 of the receipt's attestations name. That has the flaw above: a restored mint that is one request short
reaches the very same head when that request is replayed. So a halt that cannot be looked up still takes people to end, by a restart or an empty folder.
