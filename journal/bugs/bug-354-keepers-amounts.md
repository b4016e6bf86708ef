# Bug 354: `reserve debit ADDRESS 40` took 0.40 EUR, and said "40"

**Found by** a separate test of the operator's tools.

**The cause.** The keeper's amounts are in the smallest unit, and nothing said so. `40.00` got "invalid digit".

**The fix.** The answer, the help, the guide and that error name the unit. The argument keeps its meaning: scripts rely on it, and a reserve's mints may have different units.

**The cost.** The answer's wording changes.

**The test.** federation: `a_copy_takes_a_debit_only_from_the_keepers_records` checks the answer and the error.
