# Bug 1164: a second mint with other decimals makes 5,000.00 EUR of 50.00

A separate test of the operator's tools found it on `8c260d9b`, with no fault. One mint counted euros with four decimals, and its successor at the same reserve with two. A member redeemed 50.00 and deposited 5,000.00, and the audit passed. From that start on, every command for the bank failed for lack of a common unit.

**Cause.** All accounts at a reserve count one smallest unit, and it opened an account for any mint, for good.

**Fix.** The reserve refuses to start with a new mint whose unit or decimals differ from those of the mints that it has.

**What stays.** A reserve that has already opened such an account still starts, since money may lie there. Nothing converts its balances.

**Test.** `a_mint_with_another_unit_than_the_first_gets_no_account`.
