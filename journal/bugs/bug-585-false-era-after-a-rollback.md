# Bug 585: a gateway convicted honest guardians after a rollback

**Mended, up to a limit:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Mended** before any release. A separate review found it by reading the fix of [bug 239](bug-239-false-era-escapes-proof.md).

**How it showed, and why.** A gateway was served in era 1. Then t guardians and the reserve went back to before the seal, and it made a `false_era` proof against each guardian.
Only a finished challenge told it that an era had begun, and it had needed none.

**The fix.** An era that f+1 guardians name has begun, and a client never takes that back. It costs one comparison for each bulletin.

**What is left.** After such a rollback, which is beyond f, a client that never saw era 1 can still convict up to f guardians that stayed in it, since they tell it what cheats would.
So can anybody who kept a statement of era 1 and asks with a program of their own.

**The test.** client: `an_era_that_has_served_is_not_called_false_when_most_guardians_go_back_to_before_it`.

**Expected to fail.** federation: `what_was_said_in_a_true_era_convicts_nobody_after_most_have_gone_back`.
