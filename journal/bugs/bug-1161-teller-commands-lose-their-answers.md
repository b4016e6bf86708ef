# Bug 1161: `teller add` and `teller remove` cannot be repeated

Separate tests of the reserve and of the operator's tools found it on `8c260d9b`. While the mint was closed both commands failed with "It is safe to repeat the same command". The repeats were refused, so neither the key nor the drawer's sum was ever shown. After a restore, the manual's "Add your tellers again" was refused too.

**Cause.** `remove` deleted the only row that had the sums, and `add` took any teller of that name for a working one.

**Fix.** A removed teller keeps its row, and the new table `teller_terms` marks it. `add` gives a new key to a teller whose key is void, or who has entered nothing and has the same limit.

**Test.** `test_adding_and_removing_can_be_repeated` in `lab/blackbox/test_tellers.py`.
