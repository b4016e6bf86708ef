# Bug 1244: a second replacement waits for a guardian that was off during the first

**A limit of the design.** A separate test of the roster found it. The mint serves meanwhile, and `setup join` names the guardian to start or to replace first.

**How it shows.** One of seven has been off since before a replacement. A second replacement, of another guardian, waits for it although six are up.

**The cause.** The seating wants [pledges](../pledges.md) from 2f+1 who stay of every earlier roster, and only five founders stay. Without that, two leavers, two cheats and the guardian that has missed both handovers would be a quorum of the founders.

**Why no program can do better.** Let guardian G be cut off, and running, from before the first replacement was ordered. Take two histories that are the same for G up to then.

- In the first, nobody is replaced, the reserve and two founders go down, and G comes back to the other four. They are a quorum, and must serve.
- In the second, two of those four are replaced without G, and the other two cheat. G comes back to those four, who act as in the first history.

G holds and hears the same in both, so it serves in the second too, which is a fork. Only the others can prevent that history, by not seating the second newcomer until G has pledged or been replaced.
This rests on the promise that leavers and f cheats cannot fork the ledger. [A separate review](../review-of-the-tilt-and-the-limits.md) upheld it.

**The test.** guardian: `a_second_replacement_waits_for_a_guardian_that_was_off_during_the_first` asserts the wait.
