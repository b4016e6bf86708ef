# Bug 234: an invite died once three guardians had moved

**Found by** a separate test of the operator's tools.

**How it showed.** Guardians 0, 1 and 2 moved, one at a time. An invite without a living gateway could then neither join nor audit, though four guardians were where they had always been.

**The cause.** An invite named only the first f + 1 guardians. That is enough for faults, which are bounded, and not for moves, which add up.

**The fix.** It names all of them. Its format is the same, so older wallets read it.

**The cost.** With seven guardians it is about 200 characters longer.

**What remains.** An invite that was printed before holds a hash and those few URLs. If all are gone, it has nothing left to call.

**The test.** federation: `an_old_invite_outlives_the_addresses_of_all_guardians_but_the_last`.
