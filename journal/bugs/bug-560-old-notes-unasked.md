# Bug 560: A copy of a web wallet handed out spent notes online

**Found by** a separate review of the promises.

**How it showed.** Data that was put back sent its whole balance at a mint with a fee, and the token was spent. So it was with any amount at a closed keyset.

**Cause.** Only the reissue of a token's notes showed that they were spent, and here there is none.

**Fix.** The wallet asks about those notes, as the command line does. If one is spent, it drops all that are, and pays from the rest.

**Cost.** A gateway can tie such a token to its payer's network address.

**Test.** `web/test/copies.test.ts`.
