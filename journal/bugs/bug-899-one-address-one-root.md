# Bug 899: A payee that reuses an address recognizes a payer

**Mended.** [A review](../review-of-paying-once.md) found it by reading.

**How it shows.** A stall signs all its requests for one `Payee`, with different ids. A member who pays two of them offline hands over the same root twice, and no other member has that root. `1de76c81` gave a payee nothing of the kind.
Online, the second payment is error 731, which shows only that the member has been there. A shop gets the root in a cheque, but must refuse that to use the address again. No honest wallet reuses an address, and other payees learn nothing.

**Cause.** The root followed from the payer's words and the `Payee` alone, since a pointer's body has room for no more.

| option | |
|---|---|
| Refuse a request whose address the history has paid | It needs a new index in each store, and leaves a device that was restored since. |
| The salt commits to the request's other terms | Earlier requests have random salts, so a cheat would use those. |
| **The memo's nonce follows from the request, and the root from that** | Chosen. The 8 bytes were random and are in the ledger anyway, so a restore has them. |

The nonce is keyed by the payer's words, so a payee cannot search for two requests that share one. Two tries at one request now have the same memo, and 8 random bytes of salt where they had 16. Guardians could link those by their tag before.

A payee that shows the very same request again still gets the same root, if the first payment came back or the device does not know of it. That is how a request is paid once.

**Tests.** `web/test/roots.test.ts`, and the shared vectors in both wallets.
