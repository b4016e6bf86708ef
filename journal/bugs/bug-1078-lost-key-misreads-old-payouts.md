# Bug 1078: after a lost key a true export was refused, and a later send-back vanished

**Mended.** Found by a separate test of the bank's files.

**How it showed.** A statement had an export as one sum with the file's id, and `resume-exports` then called the file edited. An old payout that the keeper had debited by hand and dismissed took a later `send-back` of its amount.

**The cause.** A file's id is that of its first payout, which was inherited with the whole sum. The search for sent-back transfers included dismissed payouts.

**The fix.** An entry that counts several transfers is not inherited. A pain.001 file corrects the amount of a payout that is known only by a debit with no payee, and that no account is debited for. A dismissed payout takes nothing.

**The tests.** harbormint: `a_new_reserve_takes_a_true_export_whose_sum_a_statement_has_shown_under_its_id`. reserve-server: `a_dismissed_payout_of_a_lost_key_takes_no_later_send_back`.
