# Bug 1073: a fee, or the sum of other payouts, booked a payout that the bank had rejected

**Mended.** Found by a separate test of the bank's files.

**How it showed.** A fee of 2.50 that quoted a payout's id booked its 30.00, so `cancel` was refused for good. Of payouts of 10, 20 and 30, the sum of the first two booked the third, and `cancel` refunded one that was paid.

**The cause.** A debit booked every payout that it named before amounts were compared. A file's id and an amount were taken to name one payout.

**The fix.** `payouts_made` in `bank/debits.rs` has the one rule: a debit books the payouts that add up to it, or whose amounts it shows as its transfers. An entry that counts several transfers is never one payout, and a file's id names one of its payouts only beside the payee's IBAN. The rest is listed, which holds `cancel` back.

**The cost.** A payout whose debit includes a charge, and does not show the transfer's own amount, waits for `book`. A sum with no count that has the id and the amount of the file's first payout is still taken for that payout.

**The tests.** reserve-server: `a_fee_that_quotes_a_payout_does_not_book_it` and `the_sum_of_two_payouts_does_not_book_a_third`.
