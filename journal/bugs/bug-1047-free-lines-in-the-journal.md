# Bug 1047: a stranger's enrolments grow the journal, even with a fee

**Open.** A separate test of the reserve's fixes found it, and the fix for bug 1038 caused it. We keep that fix, since the bug before it stranded members' money.

Each new payee gets a mark, up to 20,000 between two backups. One address added that many lines in 27 s, and again after a backup. With a daily backup that is 7.3 million lines a year, which every start reads. Until the next backup, members' new payees are then not mirrored.

The cure to try is one mark for all enrolments of a commit, and a share for each address. `test_a_strangers_payees_do_not_each_take_a_line_of_the_journal` is expected to fail.
