# A restored shop took a second payment for one request

**Found by** a separate test of the web wallet's library.

**How it showed.** A shop signed `paid`, was restored from its words, and answered `paid` to a second token for the same request.

**Cause.** The words alone made a request the shop's own, and the store alone knew whether it was paid.

**Fix.** The salt of a shop's request is 8 random bytes, 4 that mark the words, and 4 that mark the purse's salt, which each restore draws anew. A request with another purse's mark is `late`, unless the store has its payment. So `request` still writes nothing. An unmarked request, of an earlier release, is taken only by a wallet that was never restored.

**Cost.** A restore cancels the shop's open requests, and their payers get their money back. So may a request that another process makes between a restore of a shared store and its own next `resume`.

**What is left.** A shop that has lost its store answers `late` to the token that did pay. It cannot sign `paid` again, since the mint's record does not say which request or token a reissue was for. The payer's wallet then says that the shop may have it, and does not pay again.

**Test.** `web/test/asking.test.ts`.
