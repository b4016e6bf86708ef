# Bug 112: the web wallet paid first with the note that it had asked about

**Mended.** It is of [bug 30](bug-30-linking.md)'s family.

**Who found it.** A tester, in a separate review of the wallets.

**How it showed.** A gateway was asked about the wallet's sentinel, and then saw that note in a redemption of 1, with the member's account. Two others of 1 were at hand. It was so 3 times of 3, and never on the command line.

**The cause.** Where one note was enough, the web wallet took the oldest of its denomination.

**The fix.** It takes the newest, as [the documents](../../docs/wallet.md#overtaken) say.

**The test.** `of its denomination the oldest note is paid last…`, in `web/test/change.test.ts`, failed before the fix.

**What it cost.** Nothing.

In a separate review the sentinel was redeemed in none of 8 runs.
