# Bug 1230: a guardian that was killed during a staged switch never followed the others

**Mended.** A separate test of the core found it.

**How it showed.** Three of seven were killed while the new program was on trial, after the others had opened. They came back on the old program, and ignored the staged file until an operator touched it. With a new protocol version, neither half would be a quorum.

**The cause.** A record without `has_opened` counted as a failed trial, and the file as seen. So the guardian never asked what the others run.

**The fix.** After a failed trial a guardian still does not offer the file to the ledger. But it tries again once f+1 others show that version at `/version/opened`, which answers 503 during a trial.
`/version` could not do that job: guardians that followed each other's trials could keep a broken program going for ever. The record counts the failures, and each further one adds 20 s in which the installed program serves, in case the file fails only on this machine.

**The cost.** One page, and a field in `.switch` that is 0 if it is missing. Only a switch *from* this release gains.

**If few have opened.** With at most f on the new program and another guardian dead, neither program had a quorum, and too few showed the page to be believed.
So a guardian whose trial has failed, and that has not been ready for 20 s, follows a single one that has opened. One that is not ready also joins at once if f+1 run that version, so that guardians which came back at different times meet in one trial. The time is the trial's own timeout.
A cheat can thereby have a mint that is closed anyway try the operators' own file again. The pauses between trials still grow, and a guardian that is ready follows no single one.

**The tests.** federation: `a_guardian_whose_trial_was_cut_short_follows_those_that_have_opened` and `guardians_without_a_quorum_follow_a_single_one_that_has_opened`. guardian-server: `after_a_failed_trial_f_others_are_followed_only_…`. No test has two programs that refuse each other.
