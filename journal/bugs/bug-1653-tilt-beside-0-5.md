# Bug 1653: beside guardians of 0.5, a cheating dealer can stop new notes

**Open.** [A separate review](../review-of-the-tilt-and-the-limits.md) of the fix of [bug 1243](bug-1243-cheat-that-deals-last.md) found it, by reading.

**How it shows.** Three upgraded guardians and two cheats activate a tilted keyset, whose shares two honest guardians of 0.5 cannot open. The cheats then block signing and repair, until those two upgrade. A resharing can stall too.

**Why the fix stays.** This takes cheats and a rotation in the middle of an upgrade, and ends with the upgrade. Without the fix, a cheat can block rotations for ever. The changelog tells operators to finish the upgrade first.

**What could mend it.** Tilting only from the next version of the guardians' protocol.

**No test** shows it.
