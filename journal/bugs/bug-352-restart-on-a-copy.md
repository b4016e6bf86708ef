# Bug 352: a restart trusted the rows of a copy

**Found by** a separate test of the operator's tools.

**How it showed.** All guardians and the reserve ran from backups. `recover` said that a restart keeps every receipt up to the rows, and signed one. A token then paid twice.

**The cause.** `recover` never asked whether the reserve is a copy.

**The fix.** It says so, and signs no restart until the keeper has found or confirmed the newest folder, or the operator gives `--accept-loss`.
A copy countersigns no other restart either.

**The cost.** One more step in such a recovery. If the newest folders are gone, the receipts are still lost, but operators know it.

**The test.** federation: `a_restart_on_the_rows_of_a_copy_is_a_loss_that_operators_must_accept`.
