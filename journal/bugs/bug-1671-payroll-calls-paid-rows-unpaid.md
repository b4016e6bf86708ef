# Bug 1671: with the mint silent, a restored wallet called paid rows unpaid

**Mended.** A separate test of the clients found it. Nothing was paid twice.

**How it showed.** A payroll was paid, and the wallet restored elsewhere. With the mint silent, the same `pay-many` printed every row as `unpaid`, and exited with 1, which means that it is never paid.

**The cause.** It listed what the wallet knew, although it had failed to ask the ledger.

**The fix.** `pay-many` is in doubt until the ledger has answered, like every command with a key. It then exits with 3, and calls such rows `unknown`.

**What it costs.** A first run at a silent mint exits with 3 too. `a_payroll_that_has_begun_says_so_while_the_mint_is_silent` demanded `unpaid` and 1 there, and now demands `unknown`.

**The test.** wallet: `a_restored_wallet_calls_no_paid_row_unpaid_while_the_mint_is_silent`.
