# Bug 1782: after a lost key, cash that waited at the counter was on no list

**Mended,** with the keeper's help. A separate test of the operator's tools found it.

**How it showed.** A member redeems 20.00 for cash, and the key is lost before they collect it. The mint repays it to the old address. `unmatched` was empty, `assign` was refused, and the wallet's `--bring-back` knows only the new address.

**The cause.** The search for addresses with no owner knew only those for a bank.

**The fix.** A new reserve also lists the addresses for cash that are no enrolled member's under its key, and `assign OLD-ADDRESS ADDRESS` moves their money. Nothing is moved unasked: the mint also repays cash that was collected, until the keeper repeats those debits.

**The cost.** While any cash waits at such a reserve, `unmatched` derives one address for each member.

**The test.** harbormint: `cash_that_waited_under_the_lost_key_is_listed_and_handed_on`.
