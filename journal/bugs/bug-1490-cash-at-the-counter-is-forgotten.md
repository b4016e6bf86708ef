# Bug 1490: the web wallet called words empty whose cash waited at the counter

**Mended.** A separate test of the screens found it.

**How it showed.** After 60.00 were redeemed **In cash**, **Use other 12 words** said that the wallet was empty, and forgot its words. After a restore, the first screen said that the words had no money.

**The cause.** Both asked only about the member's own accounts at the reserve. A restored wallet did not know its address at the counter either.

**The fix.** Both count what waits to be paid out. A restored wallet enrols to learn that address, and any wallet that learns it asks once what is there.

**What it costs.** Two calls to the reserve after a restore, which asks it about the member's account anyway.

**What it does not cover.** A payout that the keeper has exported is in no account. If the bank returns it after the words were replaced, it takes the words on paper, as any later payment to them does. The screen says so.

**The test.** browser: `such cash is found by a restore, and other words cannot take the place of its own`.
