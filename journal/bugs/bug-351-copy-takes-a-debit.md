# Bug 351: a copy of the reserve made a debit that the original had refused

**Found by** separate tests of the core and of the operator's tools.

**How it showed.** A member deposited all that she had. The reserve then ran from a backup, and knew it. `reserve debit` succeeded, so the keeper would have handed out the same money again.

**The cause.** A copy took all of the keeper's entries, so that lost ones could be repeated. It could not tell those from new ones.

**The fix.** A copy rejects a debit, unless the keeper says `--from-records`. `reserve confirm` could not do that job, since members can spend as soon as it has run.

**The cost.** No cash is handed out until the copy is confirmed or adopted.

**The test.** federation: `a_copy_takes_a_debit_only_from_the_keepers_records`.
