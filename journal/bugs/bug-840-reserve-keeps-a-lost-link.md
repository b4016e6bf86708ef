# Bug 840: a reserve that had a lost amendment missed a later wind-down

**Found by** a separate review of the fix of [780](bug-780-rows-vouch-for-a-lost-link.md), as a lead. A test then showed it on real processes.

**How it showed.** A restart with `--accept-loss` lost an amendment that the reserve had. The operators did not propose it again, but wound the mint down. `amend` called that in force, and the reserve took a deposit.

**The cause.** A link names no era, so the reserve kept the lost one, and no other fitted its chain. Guardians, `amend` and the reserve compared only the numbers of their links.

| option | verdict |
|---|---|
| compare heads, and not counts | Needed, but alone it ends all deposits for good. |
| t guardians of a later era replace the reserve's chain | Wallets that followed the lost link would stay behind. |
| the restart names the head of the reserve's amendments, and the new era takes those links in first | Chosen, with the first. |

**The fix.** `Restart` has that head behind a flag, so the bytes and ids of earlier restarts do not change. Until their ledger has it, guardians fetch the links from the reserve, order them, and take no other step but to endorse.
The ledger appends such a link without doing again what its carrying did, since the reserve may have paid those fees already.

A lost rotation cannot come back, since the shares of its keyset were lost with it. The restart then names the head before it, and the reserve drops the rest. [So do clients](bug-876-clients-keep-a-lost-rotation.md).
A guardian that had missed the restart posted the links again from its old ledger, in the moment before it learnt of the new era. A test met that once in 15 runs.
So a guardian names its era with each link, and the reserve ignores those of an era before a restart. Posting only while it may answer would not stop a guardian that was cut off.
Refusing the dropped ids would also refuse a new order to rotate on the same terms.

Anybody who has such a link can still post it without an era before the next amendment. The reserve then takes no deposit after that one, since the heads differ, until another restart.

**The tests.** federation: `a_reserve_that_has_a_lost_amendment_takes_no_deposit_after_a_wind_down`. reserve-server: `a_deposit_needs_t_guardians_own_reports_that_the_reserve_has_their_amendments`.
