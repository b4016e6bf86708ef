# Bug 1783: the repeat of a cash-out that release 0.5 had paid ended as a failure

**Mended.** A separate test of the operator's tools found it.

**How it showed.** Release 0.5 pays `cash-out --key` to an IBAN outside SEPA. After the upgrade its repeat said "nothing was cashed out", with status 1, so that a script would pay again in another way.

**The cause.** The wallet had no enrolment from 0.5, enrolled again, and passed the reserve's new objection on without asking about the key.

**The fix.** After an objection it asks the ledger about the key. If that has paid, it says so with status 3. It cannot repeat the first result, since it no longer learns the address to hold that against.

**The test.** harbormint: `a_cash_out_whose_key_has_paid_is_no_failure_when_the_reserve_refuses_its_payee`.
