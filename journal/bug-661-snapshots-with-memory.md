# Bug 661: snapshots with memory open a mint that has lost secured receipts

**Open. Found** when [the gate](the-gate.md) was designed. The documents had called it a limit.

**How it shows.** More than f guardians are resumed from snapshots of their machines, memory included. They serve from the old ledger, and a note is spent twice although the reserve has its row.

**The cause.** A resumed process meets no gate. One that starts there finds a run file that vouches for its disk.

**Two histories.** In both, the guardians are snapshotted at time T, and cannot reach the reserve an hour later. In A they were paused for that hour. In B they ran, gave a receipt, and were then resumed from the snapshots.
Disks and memories are the same, and so is the clocks' jump. Reissues must go on in A without the reserve, so they do in B.

**What is left to try.** Where the reserve can be reached, its rows tell the two apart, but a guardian reads them only at the gate. To read them while it runs would let the reserve's answer stop a live mint, and has not been built.

**The test** is expected to fail. federation: `snapshots_with_memory_stay_closed_while_the_reserve_is_down`. It puts back disks and run files, and resumes no process.
