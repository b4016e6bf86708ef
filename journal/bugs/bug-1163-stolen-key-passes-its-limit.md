# Bug 1163: a stolen teller's key credits more than its limit

**Open.** A separate review of the bank for members found it. The limit counts credits less the cash handed out. So a thief first debits the cash-outs that wait at the counter, and then credits that much more: 70.00 on a limit of 50.00.

The reserve cannot tell that from an honest teller who hands out 20.00 and takes in 70.00. A limit on credits alone would end it, but a busy teller's drawer would then have to be counted far more often. The other cure is a debit that needs the member's word at the counter. Neither is built.

**Test.** `test_a_stolen_key_credits_no_more_than_its_limit` in `lab/blackbox/test_tellers.py` is expected to fail.
