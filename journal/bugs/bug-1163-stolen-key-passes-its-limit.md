# Bug 1163: a stolen teller's key credits more than its limit

**Mended.** A separate review of the bank for members found it. The limit counted credits less the cash handed out. So a thief first debits the cash-outs that wait at the counter, and then credits that much more: 70.00 on a limit of 50.00.

**The fix.** The reserve cannot tell that from an honest teller who hands out 20.00 and takes in 70.00. So the limit now counts credits alone.
The other cure, a debit that needs the member's word at the counter, would need a change of both wallets, and shut out those of 0.5.

**What it costs.** A busy teller's drawer must be emptied more often, or their limit raised. A thief can still debit the cash-outs that wait, but gains nothing by it, and the keeper can undo each.

**Test.** `test_a_stolen_key_credits_no_more_than_its_limit` in `lab/blackbox/test_tellers.py`.
