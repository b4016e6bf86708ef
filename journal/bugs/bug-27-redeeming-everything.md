# Bug 27: Redeeming the whole balance pays fees and then fails

**Mended.**

With a fee and more than 256 notes, the wallet paid to merge them, and then lacked that fee. [Earlier work](../what-wallets-know.md#redeeming-many-notes) mended it: such a redemption
goes in parts, which cost nothing, and any other payment is refused at once unless it can afford its merges.

The tests are in [`fees.rs`](../../crates/wallet/tests/wallet/fees.rs). The probe's `redeem_all_with_a_fee` fails with the program of `4fccf01`, and passes now. We added
`a_payment_that_has_paid_for_change_is_made`, which tries each of the 26 prices just below the balance of a till with 260 notes. It passed with no further fix.

A separate review searched more wallets, and found that the bound missed a split whose pieces make a merge necessary. With 252 notes of 128 and a fee of 1, a lock of 32,240 paid 18 and then
failed with error 712. The wallet now plays all splits and merges through on denominations before it pays for one ([`gather.rs`](../../crates/wallet/src/operations/gather.rs)), as the web wallet does.
`no_split_is_paid_for…` failed before that. It costs nothing, and lets through the few payments that the bound refused for no reason.

A redemption in parts can stop halfway, if another device spends a note between two parts or the keyset is closed. Error 723 then says how much was paid.

## The web wallet

**Mended.**

The [earlier work](../what-wallets-know.md) had mended the redemption. The first case, 129 notes at a fee of 2, is now in `web/test/endings.test.ts`, and passed with no further change.

A locked payment could still pay and then fail. With 127 notes of 16 and a fee of 1, a payment that needs 2,029 first split a note, then had 129 notes and merged them, and then lacked those fees. The wallet checked its means only if the first round was a merge. It now plays all rounds through on the denominations before it begins the first (`web/core/wallet/operations/gather.ts`). `web/test/change.test.ts` tries amounts up to the whole balance, for 75 piles of notes and three fees. It found this case, and failed before the fix.
