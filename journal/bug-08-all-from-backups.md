# Bug 08: after all are restored from backups, a note is spent twice

**Partly mended.** The overdraft no longer stops anybody, and a guardian that is shown a receipt from the lost time halts.
[An overdrawn keyset](lost-history.md) has the cause, the fix, its tests and its cost. The probe's `all_from_backups` passes.

## What is left

That scene leaves the gateways running, and they show a receipt from memory. A separate review restarted them too, and the note was spent twice with no warning.
With the reserve down at the start, so was a note that had been redeemed, until the reserve came back.

No guardian can know. Each has just the disk, and hears just the peers, that it would after a joint stop at the moment of the backups, from which it must serve.
So only a witness that was not restored can tell, and the mint could be certain only by waiting for one. Waiting for the reserve would let it keep the mint closed
after any joint restart, and would still miss every reissue. A gateway that saved its newest receipt would narrow the gap, unless it is restored too. We have not built that.

cheats: `guardians_that_all_go_back_to_copies_halt_though_nobody_shows_a_receipt` is expected to fail.
