# Bug 1064: after a lost key an export was paid again, and a waiting cash-out never

**Mended,** with the keeper's help. Found by two separate tests.

**How it showed.** The new reserve refused the old exports as "edited". It exported a sent-back transfer again, and owed every cash-out that was ever paid. `unmatched` promised that an old address would be exported once its member entered the IBAN again, which never happened.

**The cause.** Ids and cash-out addresses derive from the reserve's key.

**The fix** is `bank/lost_key.rs`. A reserve that has taken over enters payouts with foreign ids, from files and statements. Each is set against a sent-back transfer of that amount and payee, or against the old address whose first redemptions add up to what was paid from it. `unmatched` lists the rest, and `assign` settles them. The table `bank_inherited` says which account was debited, since the id cannot.

**What remains the keeper's.** Nothing shows whose an old address is. The journal is public, so anybody can name one, and the only proof was a hash under the lost key. A waiting cash-out is therefore moved by the keeper, and not exported by itself.
Matching by amount can also pick the wrong one of two addresses with equal sums, or take a waiting cash-out for an equal one that was paid from a member's account. The sum that is owed stays right in the first case. In the second the member's account keeps that money until the keeper [moves the debit](bug-1781-lost-key-debits-anothers-cash-out.md).

**The test.** harbormint: `a_new_reserve_pays_no_export_again_and_hands_on_a_cash_out_that_waited`.
