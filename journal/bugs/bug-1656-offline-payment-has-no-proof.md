# Bug 1656: a payee can deny an offline payment of its request, or keep two

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**The cause.** Offline, a request is paid with an open token, which anybody may spend.

**What could mend it.** An offline cheque, whose tag proves the payment and admits only one. That needs a model first.

**The test,** which is expected to fail. wallet: `a_payer_can_prove_that_the_payee_has_taken_an_offline_payment`.
