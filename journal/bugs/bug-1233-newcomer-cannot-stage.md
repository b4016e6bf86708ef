# Bug 1233: a newcomer that served on from `setup join` could not stage a program

**Mended.** A separate test of the roster found it.

**How it showed.** Its log said that a sound program "is not staged". The others waited for it, so the switch never came.

**The cause.** A staged file is run with the process's own arguments, and `setup join` has no `--check`. Such a process also told the short version, did not hand over on SIGTERM, and died of SIGHUP.

**The fix.** Once it has its seat, `setup join` replaces itself with `harbormint guardian`, and passes on the guardian's options. So there is one way to run a guardian.

**The test.** federation: `a_newcomer_that_serves_on_can_stage_a_program`.
