# Bug 905: a shop calls an order paid, and lacks its money

**Partly mended:** see [what is open](#what-is-open). The probe's `shop_through_disasters` found it on `644b9cc1`, with seed 508413, in one of its three runs.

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

## A payer who never comes back

A second delivery needs the payer. So a cheque's memo now gives the payee the root, in both wallets: it is the memo that a lock in person leaves in its slot.
Whenever the shop finds a record under an order's tag, it rebuilds the notes from that memo, and sweeps them if they are unspent. Only then is the order `paid` (`crates/wallet/src/operations/sales.rs`). It does the same for a token.

The tests are `a_cheque_that_a_lost_shop_has_only_cashed_is_swept_without_its_payer`, and `a cheque's memo gives its shop the root` for the web wallet. The cheque's format is the same, and it costs no request.

## A cheque of release 0.5

Such a cheque has no memo for the shop, and the ledger does not show whether it was swept. The shop took its record for a payment, so an order could read `paid` without its money.

Now the shop files a mark after it has swept any cheque whose memo does not give its root, and only then calls the order paid. A shop that finds such a record with neither a mark nor a sweep in its wallet leaves the order unpaid. The payer's next delivery pays it, also after its expiry.
The test is "an order is paid only with its money, also by a cheque of release 0.5", in `web/browser-test/old-cheques.test.ts`.

Each such cheque costs the shop one change and one more round of the mint. The marks are filed one at a time, so a shop takes only a few of these cheques a second. That rate was not measured. Other cheques and tokens do not wait for them.

| Option | Why not |
|---|---|
| Refusing such cheques | Wallets of 0.5 could pay no shop. |
| Filing the mark after the answer | A restore could then undo an order that had been called paid. |

### Filing its root first

That left two cases. A shop that was lost between cashing and sweeping such a cheque needed its payer. And an order of release 0.5 counts as paid by its record alone, so it read `paid` without its money.

Now a shop that holds a note files the cheque's root as a mark before it cashes it (`crates/wallet/src/operations/roots.rs`). Whoever finds the record tries the roots under its tag, and goes on as with any other cheque. That mark takes the place of the sweep's, which is left for a shop that could not file it.
Anybody can deliver a cheque, so one that is spent or is for old keys gets no mark, and after four marks in vain none does until the next sale.

It costs as many marks as before, and one more read. But such cheques are now also cashed one at a time, so they seldom share a sweep and its fee. The mark is paid before its sale comes in, so at a mint with a fee, a payout of the whole balance in that moment fails with error 712.

The tests are `an_old_cheque_that_a_lost_shop_has_only_cashed_is_swept_without_its_payer`, for a new order and for one of 0.5, and `an_old_cheque_costs_one_mark_and_a_spent_one_none`.

## What is open

A printed code's order has a random id. If the shop is lost between its cashing and its sweep, nothing in the backup or the words leads to its tag. The shop has never called that order `paid`, and the payer's next delivery brings the money.
`a_printed_codes_cheque_that_a_lost_shop_has_only_cashed_is_swept_without_its_payer` is expected to fail. These cures were weighed, and none was built:

| Cure | What speaks against it |
|---|---|
| Ids from a counter | Anybody can draw a request and not pay it, so a search would end at any gap, and each draw would write to the books. After a restore, new customers would get ids that are paid. |
| A small ring of ids | In a rush two customers get the same one, and the second is refused. |
| A mark with the id before each cashing | Each sale by a code would cost a fee, and a shop could take only a few of them a second. |

## The limits

Release 0.5 filed no mark for the cheques that it cashed. Swept or not, the ledger and the words are the same, so their records count as payments. A shop that holds no note can file nothing before it cashes a cheque of 0.5, so for it both cases above remain. They also do if the mint does not answer for the mark, or after four marks in vain, which are choices and have no test.
