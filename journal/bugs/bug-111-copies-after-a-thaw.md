# Bug 111: guardians that thaw on slow links drown in copies, and the mint stays closed

**Mended in the simulation, and not run again on real processes:** see the end. It cost time, and no answer was wrong. It breaks P32, which allows 60 s.

**Who found it.** A tester, in a separate review of the guardians.

**How it showed.** Three guardians were frozen for 35 s while 1,200 requests waited, and then thawed. On links of 5 or 10 Mbit/s the mint stayed closed for 81 to 111 s, in 5 runs of 6.
Each was sent 56 to 212 MB, for 3 to 6 that it lacked. With 1.6 MB waiting it took 3 to 29 s. The probe saw a stall of 67 s with the same signs, on overloaded cores.

**The cause.** The bounds of [bug 93](bug-93-drowned-in-requests.md) cover only what is final. A stretch of a lane that is not is asked for again after each timeout and in each term, while earlier copies are still on their way.
Votes wait behind them, until the timeouts have grown to fit.

**The test.** ordering: `three_that_return_on_narrow_links_are_not_sent_what_has_waited_again_and_again` is expected to fail. It counts seven copies. The simulated link lets votes pass, so it does not show the wait.

**What was tried.** We had each guardian remember what it had sent a peer of each lane, and not send that again for as long as it would take at 1 Mbit/s, or 16 s at most.
Ordering's tests passed, and the seven copies became three. But in two runs on real processes the mint opened after 4 s and after 61 s, and in the second each was still sent 31 to 60 MB.
It would also make a guardian whose answers were lost wait up to 16 s. So we took it out.

The asker cannot simply wait for each answer, as it does for what is final. A cheat can invent a stretch, and an honest peer is silent about what it lacks. A peer would have to say so, which is a change of protocol that we have not built.

**The fix.** No change of that kind was needed. Only the first request for a lane is for the whole stretch. Any other within 2 s brings 128 KiB, or four times as much as the last prompt answer.
So asking again is cheap, and a cheat's silence costs an honest peer's two round trips more. The test now counts fewer than two copies, and is no longer marked.
Votes also have a connection of their own, and [lanes are bounded in time](../full-links.md).
