# A final token that the words restore

**The problem.** A stall takes a locked token offline, hands over the goods, and loses its device. The lock is in the ledger, but under a tag of the payer's words, so [the stall's words did not find it](bugs/bug-644-what-leaves-no-trace.md).
[Earlier attempts](paying-once.md#not-built-a-final-token-that-the-words-restore) needed a third request, shared one mailbox among customers, and left gaps.

Each request now has a slot of its own, and the lock takes it as its [second tag](a-payee-with-no-note.md). [payments.md](../docs/payments.md#slots) has the rules. Only the chosen options were built.

| question | option | outcome |
|---|---|---|
| Which request fills the slot? | The payer's change | Its memo is full with the payer's pointer, and it comes before the payment is sure. |
| | The lock, under the slot as its only tag | It would not stand out. But a bystander can take that tag, so paying once would need a second rule, also for open tokens. |
| | **The lock, as a second tag** | Its memo was blank. A restore finds only what no payer can take back. |
| What is in the memo? | The root, under the slot's secret | Our first design. Whoever saw the QR code could rebuild the token, and show it to the stall before its payer does. |
| | **A one-time key** | The root is the Diffie-Hellman secret of that and the payee's key, so it takes no room. |
| How long is a slot? | The whole salt | Two images would make one address, and both call one token final. |
| | **6 bytes of 16** | Whoever guesses one learns a salt and a public key. A collision with a stranger costs one more try. |
| How does the payee know that a slot is filled? | It asks the mint | That ties its network address to the payer's lock, and it may be offline. |
| | **It believes each lock that it takes** | It uses 64 slots ahead and a restore reads 256, which allows for payers that fill none. |
| Where do slots begin? | One count for all devices | An heir would use slots that its restore has shown, and one long gap would hide all later tokens. |
| | **A block for each 256 counters** | A new series or 256 more requests begin afresh. A device with no record shares block 0. |

## What it costs

No request, fee or round trip, unless the slot is taken. Then each further tag costs a refused request and a read. A lock in person has one more witness and one more entry in the ledger.
Each root takes a scalar multiplication, also for a cheque or a key. A restore reads 256 more tags for block 0, and as many for each 256 counters of a series that it has begun. None of this was timed.

## What it shows

It is not free of leaks. We put the money first.

| who | learns | could a design avoid it? |
|---|---|---|
| a guardian or gateway | that a lock pays a request in person. It saw the price and the time before. | Yes, if every reissue had a second tag. That costs each a signature and an entry. |
| a payee that runs the payer's gateway | for sure which request is the payer's, and so its network address. Before, it had the price and the time to go by. | No. If the words find a record, the payee knows the request that filed it. A proxy hides the address. |
| guardians, at a payee's restore | the locks that have paid it, and the next slots of block 0 and of its other devices | Only if the ledger could be searched privately. |
| whoever has seen a request | that its slot is filled, by this payment or by a later one that shares it | No, since the payer knows no more of the request than they do. |

A payee at the gateway also gets the root from a lock that is not yet ordered. It can then take the payment tag first, as with an open token's root. That costs the payer nothing but the fee for its change, and its wallet calls the request paid.

## What it turned up

A restore's new reads changed the days that `web/test/market.test.ts` draws, and one paid a request twice. No slot had a part in it.
A copy of the payer had spent one note of an open token. The payee then reissued the rest like any token, left the request's tag free, and the payer's other device locked the whole price.
The rest now takes the tag in both wallets, and the payee asks for what is missing with a new request.

A token that a restore had found was at first "no new payment", even if its payer had yet to show it. It now gets error 718 as before, and `recover` succeeds. A wallet that was moved still takes its requests' tokens, so its restore leaves those.

## What stays

Open tokens, locks to a standing address, and payers of `1de76c81` fill no slot. A bystander can fill all eight tags first, for eight requests of its own, and gains nothing by it.
The payee cannot see any of that offline, so it still warns. `web/test/limits.test.ts` asserts the warning, and that the payer's words bring the token.

**Tests.** Six shared scenarios, the shared vectors, and `slots` in each wallet's tests.

## A second reading of the changed tests

A reader who wrote none of the change compared each older test with what it was before. None was run for this.

| test | what changed | as strict? |
|---|---|---|
| `web/test/market.test.ts` | The stall's heir is no longer handed the payer's tokens before the sums are compared. | Stricter: its words alone must find what is locked to it. The days, seeds and both assertions are the same. |
| `paid_once.rs` | Only spendable money counts, where an unclaimed lock did too. One test is new. | Stricter, for the same total at every moment. |
| `restores.rs` | A restore has 46 moments to die at, where it had 42. | The same: the count is exact, and each moment has the same checks. |
| `web/test/limits.test.ts` | The test deletes the slot's record, and expects the new wording of the warning. | The same, for the case that is left. `slots.test.ts` has the filled slot. |
| `requests.rs`, `web/test/requests.test.ts` | Three more vectors. The heir must hold 740 without `recover`. | Stricter. |
| `web/browser-test/rivals.test.ts` | The two tokens are paid after the restore. | The same: both still need recovering, and every assertion stays. |
| `web/browser-test/stall.test.ts` | The new phone holds 740 before "Recover it", where it held nothing. | Stricter for the restore, but **laxer for the button.** It would now pass if "Recover it" moved no money, and no other test in a browser carries that through. `limits.test.ts` still does so for the wallet's own call. |
