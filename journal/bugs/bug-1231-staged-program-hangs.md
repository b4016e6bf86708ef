# Bug 1231: a staged program that hung kept the mint closed

**Mended.** A separate review found it, and the probe showed it.

**How it showed.** All operators staged a program that passed its check and then hung. Nothing ended it, although the guide promises the old one back after 20 s.

**The cause.** The new program replaces the process, and was the only judge of its own trial.

**The fix.** The old program sets an alarm of 20 s, which outlasts `exec`. The new one renews it while its trial runs, and cancels it once it has opened. If it hangs, the kernel ends it, and the service manager starts the installed one. It is the trial's own timeout, and no new one.
A parent process could do the same, but would keep the keys and have to pass on signals.

**The cost.** A program that needs over 20 s to reach its trial is ended too, and [follows later](bug-1230-killed-on-trial-never-follows.md). So is release 0.5 if it is staged as a way back, since it cancels no alarm. It then starts again, and stays if it had opened.

**In a container.** The kernel gives a first process only the signals that it handles, so a file that hung at once was not ended there. A guardian that finds itself the first process now runs its command again as a child, passes on SIGTERM and SIGINT, and ends as the child does. The parent has read no key. That costs one idle process.

**The tests.** federation: `a_program_that_hangs_is_ended_and_the_old_one_serves` and `a_program_that_hangs_is_ended_in_a_container_too`.
