# Bug 905: a shop calls an order paid, and lacks its money

**Open.** The probe's `shop_through_disasters` found it on `644b9cc1`, with seed 508413, in one of its three runs. It depends on timing, and no test provokes it.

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

## A fix

A payer whose take-back finds the cheque cashed should go on delivering it until the shop signs. The shop already sweeps a cheque that is under its order's tag.
Both wallets need that. It leaves the case of a payer who never comes back, for which the shop would have to tell a swept payment from one that is only cashed.
