# Bug 1067: in a mint of whole euros, one cent stopped all imports

**Mended.** Found by a separate review.

**How it showed.** A stranger's 0.01 had its statement refused, and every later one, whose closing balance had that cent.

**The cause.** Amounts were read in the mint's unit.

**The fix.** `Scale` reads them as the bank counts. A credit that the mint cannot count is rounded down and listed, a debit is rounded up, and a balance down. Refusing such a mint in `reserve bank` lost, since it helps no mint that exists.

**The test.** harbormint: `cents_hold_up_no_import_in_a_mint_of_whole_euros`.
