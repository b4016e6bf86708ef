# Bug 1125: a restored reserve strands a cash-out

**Mended.** A separate test of the reserve found it.

The reserve's disk was lost between a member's first enrolment of an IBAN and the payout to its address. The wallet called the cash-out done. The money lay at an address whose IBAN the reserve no longer knew.

## The cause

The wallet enrolled a payee only when the command began, and did not remember it.

## The fix

Both wallets keep the payee of each cash-out address. A redemption or transfer to one enrols it again after the money has moved, and is pending until that is answered.
`check`, or `checkOvertaken` in the library, does so too, until it has seen the address empty.

A cash-out takes one more call to the reserve, and the wallet's files now hold the IBAN and the name. A cash-out that 0.5 began has no remembered payee, so it needs `cash-out --to IBAN --name NAME` once more.

`a_wallet_that_finishes_a_cash_out_enrols_its_payee_again` and `web/test/cash-outs.test.ts` show it.
