# Bug 86: The history is wrong about a token that an overdrawn mint did not let be taken back

**Partly mended.** It takes a mint with too little left, and so a leaked key or more than f cheats. No money was lost by it.

## How it showed

A separate review of the wallets found it, with one of 200 [random days](bug-21-counted-twice.md) at such a mint. A take-back got error 204, and the payee then spent all 304 of the token.
The wallet learned that and dropped the notes, but its history went on saying "returned". Reading the web wallet for the same showed that it called such a payment "Failed", so that a member might pay again.

## The cause and the fix

After error 204 a token's notes join the balance as they are, and whoever has the token can still spend them. Both histories took the end of a take-back for the end of the token.
On the command line a returned payment is now spent once all of its notes prove to be. The web wallet says "Not taken back", and that the token can still be spent.

Until the command line learns of a spend, its line still says "returned", and points to the take-back that failed.

## The tests

`a_token_that_its_payee_spends_after_a_refused_take_back…` in [`closed.rs`](../crates/wallet/tests/wallet/closed.rs), and `a payment that an overdrawn mint does not let be taken back…` in `web/test/restores.test.ts`,
failed before the fix. The day that showed it, with seed 156, passes. It costs nothing.

A tester, in a separate review of this fix, found that the line stayed "returned" if it was `check --all` or a restore that learned of the spend. They now count it too.
Another showed that they then also blamed another device for it, which they no longer do. `a_check_too_learns_what_the_payee_has_spent…` failed before each.
If the same notes are sent again, a spend is counted for the later payment, since the wallet cannot know whose it was.

The same review found that a web wallet which *receives* its own token at such a mint said "Returned" and "Failed", and not that the token still pays. The failed line now says so, of anybody's token.
The payment's line still says "Returned", and refers to the other. `a token that an overdrawn mint does not let be received…` failed before.

## What is left

A token of somebody else's that gets error 204 joins the balance too. If its payer then spends it, the command line says that another device has the member's words, and by our reading so does the web wallet, of any token. The balance is right.
A tester found this in a separate review of the fixes above. Such notes would need a mark in both wallets' files, which we have not tried. `no_other_device_is_blamed_for_what_a_payer_takes_back…` in `open.rs` is expected to fail.
