# A restored shop took a second payment for one request

**Found by** a separate test of the web wallet's library.

**How it showed.** A shop signed `paid`, was restored from its words, and answered `paid` to a second token for the same request.

**Cause.** The words alone made a request the shop's own, and the store alone knew whether it was paid.

**Fix.** The salt of a shop's request is 8 random bytes, 4 that mark the words, and 4 that mark the purse's salt, which each restore draws anew. A request with another purse's mark is `late`, unless the store has its payment. So `request` still writes nothing. An unmarked request, of an earlier release, is taken only by a wallet that was never restored.

That made the token which did pay `late` too. So the shop's reissue now has a memo, whose nonce follows from the words, the request and the token. A restore keeps the nonces of all its memos, and signs `paid` again for such a pair. Until its search has ended it answers `pending`.
The other half of the reissue's salt stays random. Or else two exact copies would make the same request, and both count its notes.

**Cost.** A restore cancels the shop's open requests, and their payers get their money back. Only a request for the fewest notes has a memo, so a delivery buys no small ones. A restore recalls every memo, 256 to a call.

**What is left.** A payment that `c2d3a44` took, or that a closed keyset paid out, has no such memo. Its record would be the same if the token had paid another request of that amount. So a shop that has lost its store answers `late`, and the payer's wallet says that the shop may have it.

**Test.** `web/test/asking.test.ts`.

**Expected to fail.** `web/test/known-bugs.test.ts`: "a restored shop disowns a payment that a closed keyset paid out".
