# Bug 905: a shop calls an order paid, and lacks its money

**Mended, but for [a payer who never comes back](#what-is-left).** The probe's `shop_through_disasters` found it on `644b9cc1`, with seed 508413, in one of its three runs.

Two wallets raced to pay an order of 125. The shop was killed, and started on an image of its folder from before that order.
In the end the shop's books called the order `paid`, and one payer held a proof. But the shop's words found 2,903, where its payers had proofs for 3,028.

## The cause

This is inferred from the wallets' histories, the shop's books and the code.

1. The shop had handed in the payer's cheque, and was killed before the answer. The request was still being ordered.
2. The payer delivered again. The shop lacked the order, saw no record under its tag, and answered `late`.
3. The payer tried to take the cheque back, and lost to the cashing. It took its proof from the ledger, and delivered no more.
4. The rival delivered. The shop now saw a record under the tag, and wrote the order down as paid by a copy of itself.

Nobody swept the cheque's locked notes, and only the cheque or the payer's words can rebuild them.
The design counts on the payer to deliver until the shop has swept, and step 3 ends that early. Step 4 takes a record under the tag for money in hand, as does the shop's search at each start.

## Getting the money back

This worked on the failed run's folders. The payer restores its words into a new wallet, whose `history` lists the lock as "not seen spent". `token NUMBER` prints it, and the shop's wallet takes it with `recover`.

## The fix

A payer whose take-back finds its cheque cashed delivers it again, in both wallets. Only a refusal of a delivery that began after the proof ends that.
A read is never older than a receipt, so an honest shop then sees the cheque under its tag, and sweeps it. If the shop is silent, the payment stays among those that `check` and `resume` deliver. No stored format changes.

The shop cannot mend this alone. A cheque's memo is under the payer's pad, and the ledger holds neither its root nor the payer's one-time key.

`a_shop_that_says_late_just_before_its_own_cashing_gets_the_money` and its two twins in `web/test/paid-once.test.ts` order the cashing just after the shop's `late`. Without the fix each leaves the shop with nothing.
They use the wallets' side of a shop, and not `harbormint shop`. `a_restored_shop_owns_to_each_payment_takes_no_second_one_and_keeps_its_open_orders` has that program take a repeated cheque for an order that it lacks.

## What is left

The shop still takes a record under the tag for a payment. If its folder is lost before the sweep and the payer never delivers again, the order reads `paid` without its money.
That payer has lost its device or restored its words elsewhere, or has given the shop up with a second `take-back`, or is a web wallet that had no answer for 30 days. To end that too, the cheque's memo would have to give the payee its root.

An open token has no such second delivery. A restore of the shop's words finds that by its page's pointer.
