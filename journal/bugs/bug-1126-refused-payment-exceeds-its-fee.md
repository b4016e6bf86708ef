# Bug 1126: a payment that the shop refuses costs more than its fee

**Mended.** A separate test of the wallets found it in both.

At a fee of 0.01, a payment of a cancelled order was quoted at 0.06, and cost 0.45.

The take-back that follows a refusal had a quote of its own, of up to 1% of the amount, and bought a stock of small notes with it. It now asks for the fewest notes, which the fee of the uncashed cheque covers.
A token that is no cheque has set no such fee aside. It is reissued all the same, as the fewest notes, since the shop could otherwise spend it.

`a_payment_that_the_shop_refuses_costs_no_more_than_its_quote` and `web/test/refusals.test.ts` show it.
