# A restored shop took a second payment for one request

**Found by** a separate test of the web wallet's library.

**How it showed.** A shop signed `paid`, was restored from its words, and answered `paid` to a second token for the same request.

**Cause.** The words alone made a request the shop's own, and the store alone knew whether it was paid.

**Fix.** The salt of a shop's request is 8 random bytes, 4 that mark the words, and 4 that mark the purse's salt, which each restore draws anew. A request with another purse's mark is `late`, unless the store has its payment. So `request` still writes nothing. An unmarked request, of an earlier release, is taken only by a wallet that was never restored.

That made the token which did pay `late` too. So the shop's reissue now has a memo, whose nonce follows from the words, the request and the token. A restore keeps the nonces of all its memos, and signs `paid` again for such a pair. Until its search has ended it answers `pending`.
The other half of the reissue's salt stays random. Or else two exact copies would make the same request, and both count its notes.

**Cost.** A restore cancels the shop's open requests, and their payers get their money back. Only a request for the fewest notes has a memo, so a delivery buys no small ones. A restore recalls every memo, 256 to a call.

**A closed keyset** pays a delivery out, and a payout had no memo, so that token was `late` too. It now has one. The guardians see nothing new, since the mark was already in its salt.

**What is left.** A payment that `c2d3a44` took has no mark, and no shop that has lost its store can sign for it again. Take two requests of one amount, and a token that pays the first in one history and the second in another. The words and the ledger are the same in both.
The shop used to answer `late`, which is false in one of them. It now answers `pending` if the request is unmarked and all of the token is spent, or if the mint is silent. That costs one question, and the answer never changes, so the payer's wallet keeps asking.

**Tests.** `web/test/asking.test.ts`, where the last case is expected to fail, and `web/browser-test/closed.test.ts`.

**Since then** [the ledger takes one payment for a request](../paying-once.md), so a restore cancels none. A token that an earlier release may have taken gets the final answer `unknown`.
