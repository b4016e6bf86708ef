# Bug 86: The history is wrong about a token that an overdrawn mint did not let be taken back

**Mended.** It takes a mint with too little left, and so a leaked key or more than f cheats. No money was lost by it.

## How it showed

A separate review of the wallets found it, with one of 200 [random days](bug-21-counted-twice.md) at such a mint. A take-back got error 204, and the payee then spent all 304 of the token.
The wallet learned that and dropped the notes, but its history went on saying "returned". Reading the web wallet for the same showed that it called such a payment "Failed", so that a member might pay again.

## The cause and the fix

After error 204 a token's notes join the balance as they are, and whoever has the token can still spend them. Both histories took the end of a take-back for the end of the token.
On the command line a returned payment is now spent once all of its notes prove to be. The web wallet says "Not taken back", and that the token can still be spent.

Until the command line learns of a spend, its line still says "returned", and points to the take-back that failed.

## The tests

`a_token_that_its_payee_spends_after_a_refused_take_back…` in [`closed.rs`](../../crates/wallet/tests/wallet/closed.rs), and `a payment that an overdrawn mint does not let be taken back…` in `web/test/restores.test.ts`,
failed before the fix. The day that showed it, with seed 156, passes. It costs nothing.

A tester, in a separate review of this fix, found that the line stayed "returned" if it was `check --all` or a restore that learned of the spend. They now count it too.
Another showed that they then also blamed another device for it, which they no longer do. `a_check_too_learns_what_the_payee_has_spent…` failed before each.
If the same notes are sent again, a spend is counted for the later payment, since the wallet cannot know whose it was.

The same review found that a web wallet which *receives* its own token at such a mint said "Returned" and "Failed", and not that the token still pays. The failed line now says so, of anybody's token.
The payment's line still says "Returned", and refers to the other. `a token that an overdrawn mint does not let be received…` failed before.

## Another device was blamed

A token of somebody else's that gets error 204 joins the balance too. If its payer then spent it, the command line said that another device had the member's words. The web wallet said so of any token,
also when a redemption met those notes. The balance was right. A tester found this in a separate review of the fixes above.

Both wallets took every note of the balance for one that only the words can spend. Now they mark a token's notes as *exposed* when these join it, and the mark stays through later operations and restores.
Spent notes with the mark get a line of their own, which says that anyone who had the token can have spent them. On the command line its kind is `gone`. The others are still put down to another device.

Notes that a restore finds are not marked, although error 204 leaves them as they are too. Only another device with the words can have spent them, or put them in a token.

`no_other_device_is_blamed…`, `nor_is_one_after…` and `a_second_device_at_an_overdrawn_mint…` in `closed.rs` failed before, as did the four tests of `web/test/overdrawn.test.ts`.
The third of these, and the web wallet's fourth, hold that a real second device is still reported, with just what it took. The same change mends [bug 101](bug-101-parts-with-a-spent-note.md).

**It costs** a format. The command line's files are now of version 5, which earlier programs refuse. `a_wallet_of_version_4…` in `files.rs` holds that the upgrade keeps the address, and does not give it to a copy.
The browser's data has no version, and gains an optional field that an earlier page ignores. Notes that joined a balance before this change have no mark, except those of the command line's own tokens.

A tester, in a separate review of the last fix, could not have another device blamed. But the opening that upgrades the files to version 5 left an old anchor in place, if the last program had been killed before it removed that.
A backup could then take a locked token again. It is removed now: `the_opening_that_upgrades_a_wallet_removes_an_old_anchor_too` failed before.
