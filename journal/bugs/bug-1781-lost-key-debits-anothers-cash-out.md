# Bug 1781: after a lost key, one member's waiting cash-out was taken for another's payout

**Open** in part: the wrong match is still made, but the keeper is told and can undo it. A separate test of the operator's tools found it.

**How it showed.** Ada cashes out 50.00 from her account, and is paid. Bo redeems 50.00 to his own IBAN, which waits. After a lost key, `resume-exports` debited Bo's old address for Ada's payout, and said nothing. `assign` refused to debit Ada instead, and said of Bo's address only that nothing waits there.

**The cause.** [The match](bug-1064-lost-key-pays-an-export-again.md) goes by the sum, and was final.

**What cannot be told.** The new reserve has one redemption of 50.00 to an old address, and one payout of 50.00 to Ada. It has just that too if the redemption was Ada's own, and Bo made none. Only the lost key tied an address to its payee, and only the lost journal had Ada's transfer. So it takes the keeper's records, or Bo's word.

**The fix.** `assign ID ADDRESS --from-records` now moves the debit, and the address that had it is listed again. `resume-exports` tells the keeper of a new reserve to do that for each payout from a member's own account. If Bo asks for his money first, the refusal names the payout and its payee.

**What was rejected.** Debiting no address unasked. The keeper would have to match every cash-out ever paid by hand, from the same sums, and until then each could be handed on a second time. A waiting cash-out is paid only once its member comes to the keeper in either design.

**The cost.** None in formats. If Ada has spent the money meanwhile, the debit is refused, and the keeper must credit Bo by hand.

**The test.** harbormint: `a_waiting_cash_out_that_was_taken_for_anothers_payout_is_named_and_given_back`. Its check that the address stays listed is expected to fail.
