# A review of paying once

A reviewer who wrote none of [the new payments](paying-once.md) read the rules and both wallets, and then tried them on real processes.

## What was found

All came from reading. The drawn runs found no fault of their own.

| Find | Outcome |
|---|---|
| A payer could have a payee in person say "this request was paid already", having paid nothing. It can sign for the payment tag, and a memo is only XORed, so one claim's memo gives the pad for another. | Mended in both wallets: a claim must rebuild from the payee's words. |
| The first mend was too weak. A gateway that withholds a claim can help the payer to keep its first output, and pay out the rest. That still rebuilds. | Mended: a claim's payout must go to the payee's own account. |
| An online payer read the shop's tag before every cheque. A gateway could so tie its network address to the order. | Mended: it reads only after `late`. An image's second payment now costs a pointer and a take-back. |
| The command line skipped the claim of a tag if that cost more than its quote. That can befall an image whose own note proves spent, and left the request payable for good. | Mended: it pays that fee, as the web wallet does. |
| The command line called a token spent if a copy had claimed it at the same moment. | Mended: it reads the tag after error 201. |
| A shop that holds nothing can strand a token. | [Bug 890](bugs/bug-890-empty-shop-strands-a-token.md), since mended. |
| A payee that reuses an address gets the same root from a payer each time. | [Bug 899](bugs/bug-899-one-address-one-root.md), since mended. |

A token that is partly spent claims no tag. Its payee keeps the rest and is told so, and the payer's other device can still pay that request in full. We read this, and did not try it. A separate test later did, on `8c260d9b`, and it did not happen: the second payment got error 731.

The salt's mark shows only that a shop takes cheques. Stamps, pointers and pages show nothing without the words. A restore shows the guardians which shops' orders the member has paid, and [the documents](../docs/payments.md#what-it-shows) now say so.

## On real processes

[`test_payments.py`](../lab/blackbox/README.md#payments-among-copies) passed 20 runs of 20, on 17 seeds. At a load of 100 to 300 on 32 cores a run took 70 to 330 s, with a median of 113.
An earlier version failed on two of eleven seeds by its own mistake: it expected a shop to start on a wallet that knows that it is a copy.

With a web wallet that draws its roots at random, the test fails as it should. Each price is one note, so no token is partly spent. Until [the second tag](a-payee-with-no-note.md), it also spared a payee with no note its kills.

A script paid 39 requests with a wallet or JavaScript shop of `1de76c81` on one side, at a fee of 1. Payers were online, offline or killed, and about two thirds of the old wallets were upgraded halfway. Each request was paid once, and the words found all money.

## What cannot be done

| Case | The argument | The test of its default |
|---|---|---|
| No restore finds an open token that was taken offline. | Stands. The payee has sent nothing. | `limits.test.ts` |
| A copy counts what was paid offline, and a device misses a restore by `977a911`. | Stands, given that a wallet does not name its notes unasked. | `limits.test.ts`, and `copies.rs` for the first |
| [802](bugs/bug-802-notes-of-the-lost-time.md): notes of the lost time | Stands. Only the token has their secrets. | `limits.test.ts` |
| [744](bugs/bug-744-three-prices-with-a-fee.md): three prices from a small deposit | Stands. The two promises contradict each other there. | `fees.test.ts` |
| 468: a script that ends in `exec` | Stands. It leaves the same process as a typed launcher. | `terminals.rs` |
| [30](bugs/bug-30-linking.md): amounts link payments | Stands for a sum that comes in and goes out. That does not cover a lock to an empty wallet, which stays a known issue. | `linking.rs` holds the documented figures. |

## The tests that were replaced

| Bugs | The new tests |
|---|---|
| 547, 613, 614, 640, and the denied token of 644 | The same stories, with the assertion that used to fail. Most add cases. |
| 255 and 281 | The same for doubted tokens, and for a second payment online. An offline heir cannot know, so the test asserts that money leaves once. Another device's accounts are found on request, and not unasked. |
| 303 | It asks for `unknown`, and no longer for `paid`, since the truth is lost. |
| 744 | It asks for three prices from 6,000, and from 600 only that the fee keeps to 1%. |
| 802, and the rest of 644 and 281 | Tests of the default, as above. The final token that the words do not restore is still expected to fail. |
