# Bug 228: the audit showed 50.00 EUR as 5000

**Found by** a separate test of the screens.

**The cause.** The audit printed its sums as whole numbers of the least amount.

**The fix.** It shows them in the mint's unit, and so does `recover adopt`, except inside the command for the keeper, which takes whole numbers. A mint without a unit prints what it did.

**The test.** federation: `sums_are_shown_in_the_mints_unit`.
