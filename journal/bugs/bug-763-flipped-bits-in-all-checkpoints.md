# Bug 763: one flipped bit in each checkpoint of each guardian closed the mint

**Found by** a separate test of the operators' tools.

**How it showed.** All seven stayed in `starting`, if the first blocks had been pruned.

**The cause.** A damaged checkpoint was only ever fetched again, and nobody had one to give.

**The fix.** A guardian with no sound checkpoint searches each for one flipped bit, as it does in the log. It keeps a copy, and writes back the one byte, which no power cut can tear. The signatures are then checked as ever.

**The cost.** If both files have worse damage, the start first searches in vain: about 15 s for each mebibyte, where a small mint's checkpoint has 1.3 KB. Files over 2 MiB are not searched. Worse damage is [bug 764](bug-764-worse-rot-in-all-checkpoints.md).

**The test.** `bit_flips::the_mint_serves_after_another_flip_in_both_checkpoints_of_each_guardian`. The tests of a guardian that can load no checkpoint now flip two bits, so that they still reach that case.
