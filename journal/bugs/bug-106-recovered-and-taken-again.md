# Bug 106: a backup took offline a locked token that had been recovered

**Mended.** It is a way to [bug 20](bug-20-a-token-pays-once.md) that needed only a copy of the folder.

**Who found it.** A tester, in a separate review of the wallets.

**How it showed.** A member gave `recover` a token for her present address, and spent it. A backup of her folder was written back, and `receive --offline` called the same token final, 3 times of 3.

**The cause.** Only `receive` replaced the anchor, by which a wallet knows that its files are not an older copy.

**The fix.** It is replaced whenever a token for the present address is taken, by either command.

**The test.** wallet: `copies::nor_one_that_was_recovered_at_the_present_address` took the token again before the fix.

**What it cost.** Nothing.

**Afterwards** the tester's case got error 718, 3 times of 3. In a separate review the backup was refused 6 times of 6, and after 13 kills of `recover`.
