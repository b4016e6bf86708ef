# Bug 1323: while the mint is slow, a copy of a wallet hands out spent notes

**Open.** [A separate review](../wallet-review.md) found it. The manual said that no copy does so while it is online.

**How it shows.** A wallet runs from a disk image, or from a browser's data that was put back. It makes a token while the mint takes over 5 s to answer. The token has notes that the original has spent. It comes with a warning that the mint has not confirmed it, and its payee is refused on reaching the mint.

**The cause.** A payment waits `NOTICES_WAIT_MS` for the mint, and is then made as if offline. The wallet cannot tell a slow mint from none until an answer comes, and a longer wait would delay every offline payment.

**The test.** "a copy hands out no spent note while the mint is slow" in `web/test/slow-mint.test.ts` is expected to fail.
