# Bug 1071: a reversed credit stays with a member who has paid since

**Mended** for money that is still in the account, but for one case under "What failed", whose test is expected to fail. Found while mending [bug 1060](bug-1060-reversal-is-credited.md).

**How it shows.** A member is credited 50.00 and 10.00, and deposits 10.00. The bank then reverses the 50.00. The member still holds it, and can deposit it. The reversal is listed with their address, `reconcile` is short, and their next transfer of 50.00 makes up for it.

**The cause.** The keeper may undo a credit only until its member has paid from that account, and the import keeps to that rule. Money that has become notes cannot be taken back by any rule.

**The fix.** A certain reversal now undoes such a credit if the account still covers it, under the credit's own reference. Otherwise it stays open, and the member's later transfers are listed, as before.
`assign` on an open reversal takes as much as the account holds. The list then names the rest, which the member's next transfer of that amount makes up for. So the keeper can assign the later transfers, and then the reversal.

**What failed.** The first version took a part unasked. But a file's debits are entered first, so the reversal of this month's transfer met last month's, took the account's rest, and had its own credit listed. To undo an equal credit whole comes to the same in any order, unless the reversal's own credit is then listed as a look-alike of the undone one. The member lacks that amount until the keeper assigns it.

The account may hold other money by then, so a wrong guess costs more than before. Nothing is taken for a reversal that is in any doubt, or if a later credit like it was dismissed or undone: the reversal may mean that one.

**The cost.** A member's account can be debited after they have paid from it, on the word of a bank's file that only the keeper has seen. The journal shows that debit to everybody, as it does one `--from-records`, which the keeper could make before. `reserve debit` is refused as before.

**What cannot be mended.** What the member has turned into notes or paid to others is out of the reserve's reach: notes are blind, so that nobody can tell which are theirs. The keeper's claim for that is against the member. Letting the debit wait as one from the keeper's records does would stop all accounts, so that any payer could close the reserve with a recall.

**The tests.** harbormint: `a_reversed_credit_is_undone_although_its_member_has_paid_since`, `a_reversal_that_is_in_any_doubt_takes_no_other_money_for_a_spent_credit`, `a_credit_that_its_own_file_reverses_leaves_an_account_as_it_was_whatever_that_holds`, and for what is spent `a_reversed_credit_that_was_spent_is_named_and_not_credited_anew`.
The open case has `test_a_reversal_takes_no_earlier_credit_while_its_own_is_listed_as_a_repeat`, in `lab/blackbox/test_open_bank.py`.

**Two more faults of `assign`,** which a separate test of the last fixes found, are open and have no test. If a reversal's own credit was withheld and dismissed, assigning the reversal takes an earlier equal credit too, where the guide says to dismiss it. And after it has taken a part, a second `assign` cannot take the rest.
