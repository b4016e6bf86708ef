# Bug 1452: guardians on backups did not fetch from a true folder that was found late

**Mended.** The probe found it, in the scene `restart_without_history`. No answer was wrong, and a restart of the waiting guardians helped.

**How it showed.** All guardians ran on backups, and had asked each other in vain for the reserve's last block for 10 s. One then started on its true folder. If it had a low number, the others were still behind a minute later.
Operators could have taken that guardian for a liar, and restarted without it at a loss.

**The cause.** A peer that leaves requests unanswered is only probed, at an interval that is longer the lower its number is. An item must have waited for that long too.
A peer with a shorter interval took each retry first, so the item never had.

**The fix.** Once a peer that is being probed reports a height that it lacked, the requests for that height no longer count against it. It then gets its turn like any other. A cheat that raises its report gains only that turn.

**The test.** ordering: `a_peer_that_was_asked_in_vain_is_asked_again_once_it_has_the_block`.
