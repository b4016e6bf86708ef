# Bug 1235: one silent guardian at a handover closed the mint for 20 to 45 s

**Mended.** A separate test of the core found it.

**How it showed.** A guardian that stays was paused as the era ended, so the quorum needed the newcomer. That was seated already, but its `setup join` still waited.

**The cause.** One loop made the petitions and read the amendments. Each of its calls waited 10 s for the silent guardian.

**The fix.** Beside that loop, the newcomer follows each guardian's amendments by itself, and goes on as soon as any shows the link that seats it. A link proves itself, so one guardian is enough.

**The cost.** Two more calls a second to each guardian while it joins.

**What is left.** Before the seating, a silent guardian still slows each round of petitions. The present roster serves meanwhile.

**The test.** federation: `a_newcomer_takes_its_seat_without_waiting_for_a_silent_guardian`. It has a limit in real time, so it runs last.
