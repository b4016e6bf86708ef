# Bug 523: the audit passed two kinds of loss

**Found by** a separate review of the documents' caveats. We reproduced both in the audit's model.

## A lost deposit, with guardians missing

**How it showed.** f guardians lied, f were missing and f lagged. The audit said "fully backed" for a mint whose reserve had lost a deposit.

**The cause.** It read the list of credits as far as more than f reports went, and only one honest signer of that deposit had answered.

**The fix.** It clears a mint only once it has read the whole lists of t guardians. Any t include an honest signer of each receipt. Until then it asks again, and at `--timeout` it gives no verdict.

**The cost.** While deposits come in, an audit may take one more round, of a second. With more than f guardians lying or missing, a liar can withhold the verdict.

## Money that is gone, within the fees

**How it showed.** The reserve signed a balance below what its own journal leaves. The fees covered the difference, so the audit listed it and ended with status 0.

**The fix.** That ends with "NOT backed" whatever has been paid in, since nothing tells whether that came before the loss.

## What is no bug

- A lost deposit that the fees cover fails the audit through the pin, until t operators adopt the journal. After that the account does cover all that anybody can ask for, and the audit still lists the loss.
- After an adoption, a lost deposit is deferred until its transfer is sent again. Both wallets send it again by themselves (`claims.rs`, `transferAgain`), and `docs/wallet.md` says so.
  The deferral is notice 6, so a wallet that cannot reach the reserve then gives the reason of error 303, which speaks of payouts.

**The tests.** audit: `a_lost_deposit_is_not_hidden_if_f_lie_and_f_more_are_missing` and `money_that_is_gone_with_no_movement_fails_the_audit_although_the_fees_cover_it`.
