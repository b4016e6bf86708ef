# Bug 120: one unit fills every disk

With no fee, which was the default, anybody who held one unit could reissue it for ever, at about 190 bytes of each
guardian's disk a time. A full disk then ended every guardian, so members could not even collect what they were owed.

**The fee is now a choice with no default.** We considered a default of 1. But a fee cannot yet be changed or paid out,
and it makes payers easier to recognize, so nobody should get one by accident.

**A nearly full disk** has two steps.

| option | verdict |
|---|---|
| Turn requests away under a margin | Enough when all disks are alike. A guardian with a smaller disk still stores what its peers admit, and dies. |
| Also refuse to vote, as for a full window | Not built. It stops the mint once f+1 are short, but the first f still follow the others and die. |
| Turn requests away, and stop all work under a quarter of the margin | Chosen. It reuses the restart inside the process that a change of era needs. The status pages stay up. |

The margin is 1 GB, or a tenth of a small disk. That is reasoned and not measured: seven lanes hold 56 MiB, and the free
space is sampled once a second, in which the log grows by about 30 MB at 15,000 requests a second.

Another program can still fill the disk between two samples. A failed write then stops the guardian, as before.
A redemption is turned away like any other request, since it takes room too.

**Expected to fail.** federation: `one_unit_does_not_grow_the_ledger_without_end`. A hundred reissues stand for any number.
