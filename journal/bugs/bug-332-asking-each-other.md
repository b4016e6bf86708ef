# Bug 332: two guardians that were behind asked each other, and the mint stood for a minute

**Found by** the probe, on [work that did not land](../refused-work.md), which had the same fetcher.

**How it showed.** Two guardians were frozen for 65 s and thawed, and two others were frozen. The five that ran ordered nothing for 60 s. The thawed two were 770 blocks behind, and gained about 64 for each timeout.

**Cause.** The fetcher first left out the peers whose windows were full, and then preferred those that report having the block. So once the three holders were busy, it asked the other guardian that was behind.
A peer is silent about what it lacks, so the next block waited out a timeout. Timeouts double while nothing is ordered.

**Fix.** While f+1 peers report having a final block, no first request goes to one that reports lacking it. One of the f+1 is honest, and will have room soon.
With fewer, and for a second request, all peers are asked as before, so no false report hides the one that has the block.

**Test.** `a_peer_that_is_behind_is_not_asked_while_honest_holders_are_only_busy`, in `replica/fetch.rs`. Two whole simulations were tried, and neither told the fix from its absence.

**A second stall.** With the fix, that work's scenes still stalled for up to 14 s at a load of 390. A guardian that thaws could say that it was ready while it lacked a minute of blocks.

**A wrong guess.** On real processes of `33179d7f`, at a load of about 65, twelve tries after freezes of 15 and 25 s took 0.2 to 1.3 s.
In simulation, after 65 s, four took 0.8 to 2.5 s, and two that needed a checkpoint 4.4 and 4.6. We supposed that the 14 s were the machine's.
cheats: `the_mint_serves_soon_when_two_leaders_freeze_just_as_two_others_thaw` keeps one of those scenes.

**Its cause.** A simulation that kept the frozen guardians' messages for them stalled for 10.8 s. At the thaw, old reports come all at once, and acknowledge pushes from before the freeze. The whole freeze then passed for a queue on the links.
If that stood for three ticks, timeouts went from 0.25 to 4 s, and fetching waited for the queue. It showed only on some seeds. We take it for the cause of the 14 s, but have not shown that on real processes.

**Its fix.** Time before the end of a peer's silence of a second is no queue. After a freeze of 35 s the stall is now 2.5 s, which catching up takes. It needs no new timer: such a peer already counted as not heard.

**Its cost.** On a link whose reports come over a second apart, a queue is not measured. Timeouts there still grow while nothing is ordered.

**Its test.** ordering: `two_that_thaw_are_soon_of_use_when_two_leaders_freeze`. Without the fix it failed on twelve seeds of twelve.
