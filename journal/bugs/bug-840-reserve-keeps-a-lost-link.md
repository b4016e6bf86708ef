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
At first a guardian named its era with each link, unsigned, and the reserve ignored those of an era before a restart. Anybody could still post a lost link without an era. The reserve then took no deposit after the next amendment, since the heads differed.

| option | verdict |
|---|---|
| guardians post only while they may answer | It stops neither a stranger, nor a guardian that was cut off. |
| the reserve refuses the ids that it has dropped | It would also refuse a new order to rotate on the same terms, and it may never have seen the lost link. |
| links name their era | Released wallets would reject every amendment after any restart. |
| the reserve drops what t guardians' reports lack | A late report would take a wind-down from it, and the stranger posts again. |
| after a restart, a link needs the signed word of f+1 guardians of the present era | Chosen. One of them is honest, and has it in its ledger. The reserve keeps one id for each guardian, in memory. |

`amend` cannot hand in a wind-down by itself then, so it waits until the guardians have, or the lease on deposits has run out.

**The tests.** federation: `a_reserve_that_has_a_lost_amendment_takes_no_deposit_after_a_wind_down` and `a_lost_link_that_is_posted_again_stops_no_deposit_after_the_next_amendment`. reserve-server: `a_deposit_needs_t_guardians_own_reports_that_the_reserve_has_their_amendments`.
The other tests of `lost_rotation.rs` need a reserve that shows the lost links. A stranger used to post them, and now two guardians of four do.
