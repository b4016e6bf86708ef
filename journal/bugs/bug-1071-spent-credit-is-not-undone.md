# Bug 1071: a reversed credit stays with a member who has paid since

**Open.** Found while mending [bug 1060](bug-1060-reversal-is-credited.md).

**How it shows.** A member is credited 50.00 and 10.00, and deposits 10.00. The bank then reverses the 50.00. The member still holds it, and can deposit it. The reversal is listed with their address, `reconcile` is short, and their next transfer of 50.00 makes up for it.

**The cause.** The keeper may undo a credit only until its member has paid from that account, and the import keeps to that rule. Money that has become notes cannot be taken back by any rule.

**What could mend the rest.** Debiting whatever the account still holds, which weakens the promise that no member is debited unasked. Letting the debit wait as one from the keeper's records does would stop all accounts, so that any payer could close the reserve with a recall.

**The test,** which is expected to fail. harbormint: `a_reversed_credit_is_undone_although_its_member_has_paid_since`.
