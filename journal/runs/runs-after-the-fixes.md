# Runs after bugs 200 to 399

All were on a machine of 32 cores at loads of 100 to 900.

## The probe, seed 80231, at `1ec6b1f`

It was stopped after 14 of 106 parts, since the machine was too busy. Nine were kept.

- `damage`, `absences`, `old_disks` and `crashes` did not begin: the members' first deposits took over 120 s.
- `mixtures` broke P32 in its final audit, whose members had not all finished cleanly after the 200 s allowed. All seven guardians were live.

Those five were run once more to tell load from a fault, with the same seed and their folders on a tmpfs. All were kept. A whole run on a quiet machine is still owed.

## Property tests on 100,000 cases

The wallet's and the protocol's passed, and so did both of the ledger's. The store's passed at `33179d7`, as two runs of 50,000 with the seeds 901 and 902.

## A kill in an index build

The case of [bug 335](../bugs/bug-335-leftovers-of-an-index.md) ran twice, and left no file behind in either. In the first run the emptied guardian was still recovering after the 30 s that it allows, while its control took 30 s too. The second passed.
