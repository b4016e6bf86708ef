# Bug 107: the guide's way back from a lost history closed the mint for good

**Mended.** With five untouched folders the guide's steps lead back. With fewer, [a signed restart](../signed-restart.md) does.

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** Five guardians started from backups, and halted. The other two were never restored, and came up a few seconds later. All seven true folders were then put back, as the guide said.
The five logged "this disk is empty or old", marked their folders, and waited for a quorum that needed them, in 7 runs of 15. Emptying the two afterwards did not help. This is beyond f, and no answer was wrong.

**The cause.** Restored guardians vote on a history of their own, before and after they halt. A bystander saves those votes, and the finalizations that they make. It later shows them to the true folders,
which do not know them, if they are from a later term. The program is right in that: those keys did sign them, and this is just how [an old folder](../rollbacks.md) is noticed.
The guide was wrong. Since [bug 94](bug-94-empty-start-spoils-the-folder.md) it said to put back all folders, and called the bystanders' true.

**The fix** is to [the guide](../../docs/recovering.md#lost-history). Copy every folder first, and start only copies, so that no attempt is the last. Put back only the folders that have not run beside a restored guardian, and give the others empty ones.

Five such folders and two empty ones are just what a mint has after all have crashed and two have lost their disks. That is within f, so nothing that was final is lost, and the two vote only once they have recovered.
No running guardian holds anything of the false history. That is so for any number of restored guardians and bystanders. The restored guardians' keys have still signed two histories, so the folders that were set aside must stay off.

**The test.** federation: `five_untouched_folders_lead_back_if_those_that_ran_beside_the_restored_are_emptied` forces the later term, and then follows the guide. The lost redemption is there, the mint serves, also after another restart,
and nobody is convicted. It passed 10 runs of 10. The tester's case served in 5 runs of 5 with the bystanders emptied, all with a later term, and one with six restored. In one of them the bystanders had not come up in time.
By the old steps it still closed the mint, in the one run that we made.

**What it cost.** Room for the copies, and up to two guardians fetch the ledger again. The program is unchanged.

## What was left

With fewer than five untouched folders, a bystander's is needed. That is so if a replaced folder is lost too, or if only three or four were restored and the others ran beside them.
The ledger is whole, but the mint can stay closed. We tried two ways on real processes, counting runs in which the bystanders had heard a later term:

- **Deleting `ordering-peers/` at the bystanders.** The true folders were marked all the same, in 3 runs of 3. A bystander also shows the newest finalization in its vote journal, which bears the restored guardians' signatures.
- **That, and starting four untouched folders and an empty one before the bystanders,** so that they have stopped asking. Nobody was marked, but all were drawn into the false history's terms, and none served within 15 s. That was one run, on a busy machine.

A bystander without its vote journal has forgotten its votes, and so cannot be one of the five. A cure must take the false history out of that journal and keep the rest, or keep it from getting in. We did not try that:
it changes the memory that protects every mint within f from old folders.

federation: `four_untouched_folders_and_two_that_ran_beside_the_restored_lead_back` failed in 10 runs of 10.

A separate review followed the new steps five times, with five, six or seven restored. The mint served each time, and refused the double spend. It did not try step 4.

## The cure

We had looked for a way to take the false history out of a vote journal. [A signed restart](../signed-restart.md) needs none: a new era voids every vote, mark and milestone of the old one, true or false.
That test now makes a restart after it has put the folders back, and must pass. It no longer asserts that no true folder is marked, since a mark now costs nothing.
One thing had to change for it. A guardian heeded only the finalization with the latest view, which a bystander may have from the false history. A certificate from a row or a sealed peer now counts whatever its view.
