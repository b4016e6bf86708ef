# Bug 661: snapshots with memory open a mint that has lost secured receipts

**Mended, up to a limit:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Open. Found** when [the gate](../the-gate.md) was designed. The documents had called it a limit.

**How it shows.** More than f guardians are resumed from snapshots of their machines, memory included. They serve from the old ledger, and a note is spent twice although the reserve has its row.

**The cause.** A resumed process meets no gate. One that starts there finds a run file that vouches for its disk.

**Two histories.** In both, the guardians are snapshotted at time T, and cannot reach the reserve an hour later. In A they were paused for that hour. In B they ran, gave a receipt, and were then resumed from the snapshots.
Disks and memories are the same, and so is the clocks' jump. Reissues must go on in A without the reserve, so they do in B.

**The attempt,** kept as [a patch](../patches/bug-661-own-row-holds-back.patch), is for a reserve that can be reached. With each row a guardian says how far it has checked its earlier ones. The reserve replaces no later one, and rejects the call.
The guardian then reads that row, verifies its own signature, and answers nobody until its ledger contains the block. A sound guardian makes no further call, except after a start or a lost answer.

With it, four guardians that were live on old disks and run files all went to `waiting` once the reserve was started. The 23 tests in federation's `gate` and `images` passed once, as did 28 in cheats.

**Why it was not landed.** No run failed, but too little is shown. These doubts come from the code.

- No test resumes a process or spends a note just then, which is the case that matters.
- One failed call lets a guardian answer without rows, and a resumed process has stale connections. It also answers reads until its next row, for up to 2 s.
- It waits a fixed 50 ms for the sessions to end before it applies the block.
- The guardians go on voting, so the ledger still forks. If the true folders are gone and the rows stay ahead, no restart reopens the mint.
- The simulator was not run. Its twins share a row, and would hold each other back.

**The test** is expected to fail. federation: `snapshots_with_memory_stay_closed_while_the_reserve_is_down`. It puts back disks and run files, and resumes no process.
