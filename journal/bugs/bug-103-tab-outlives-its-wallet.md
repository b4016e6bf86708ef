# Bug 103: a tab that outlived its wallet ran the next one with the old words

**Mended.** It lost money in plain use.

**Who found it.** A tester, in a separate review of the wallets.

**How it showed.** A member cleared the site's data, as the settings advise for a change of words, and joined anew in a second tab. The first tab went on with the new purse, even untouched, and made its notes from the old words.
The new backup restored 0 of 1,000, in 6 runs of 6. A redemption that both tabs carried on was paid, and shown as "Failed".

**The cause.** A `Wallet` took its keys once, and then read and wrote whatever purse the store held. Until [bug 96](bug-96-closed-storage.md) was mended, the closed connection had hidden that.

**The fix.** A purse has a random id. A `Wallet` compares it at every read, and inside every write, and throws error 705 if it is another. Words would not do, since the same ones may be restored.
The page then opens the new wallet. While there is none, it shows the old backup and no address.

**The tests.** `a wallet leaves alone one with … words that has taken its place`, in `web/test/joining.test.ts`, failed before the fix in both its forms. In Chromium: `a tab that outlives the clearing of the site's data…`.

**What it cost.** One more field in the purse. One from before has none, and still opens.

**Afterwards** the tester's four cases passed, and a separate review could not break the fix. A tab that still runs the old page has the bug until it is closed.
