# Bug 1760: Node's store read an old wallet again for each record that it became

**Mended.** We found it while looking for why `web::records` had once failed on a very busy machine.

**How it showed.** That test opens a wallet of 3,000 operations which an earlier release had stored whole. It took 57 s of one core, and the folder was locked meanwhile.
The failed run's output is lost. But two runs had left their folders behind, and both had stopped in that step, so we take it that they were ended for taking too long.

**The cause.** Before a write, the store checks the neighbours of each new key. The whole purse was the neighbour of all 27,000, and was read and checked for each.

**The fix.** A write checks each neighbour once. That step now takes 2 s. The same bytes are checked, and nothing stored changes.

**The test.** `a whole purse is not read again for each record that it becomes`, in `web/test/records.test.ts`. Without the fix, a purse of 1,000 operations was read 10,033 times.
