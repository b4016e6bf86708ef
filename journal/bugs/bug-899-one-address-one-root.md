# Bug 899: A payee that reuses an address recognizes a payer

**Open.** [A review](../review-of-paying-once.md) found it by reading.

**How it shows.** A stall signs all its requests for one `Payee`, with different ids. A member who pays two of them offline hands over the same root twice, and no other member has that root. `1de76c81` gave a payee nothing of the kind.
Online, the second payment is error 731, which shows only that the member has been there. A shop gets the root in a cheque, but must refuse that to use the address again. No honest wallet reuses an address, and other payees learn nothing.

**Cause.** The root follows from the payer's words and the `Payee` alone, since a pointer has room for no more.

**What would help.** Both wallets could refuse a request whose address their history has paid. That needs a new index in each store. It leaves a device that was restored since, and a shop that shows one request again and refuses its cheque.

**Test.** `web/test/known-bugs.test.ts`, which is expected to fail.
