# Bug 1641: `key remove` at a stopped shop makes its start fail

**Mended.** A separate test of the fix for [bug 1098](bug-1098-shop-answers-from-an-old-image.md) found it.

**How it showed.** A shop that started during `key remove` or `webhook-secret --rotate` exited with "another program is using the wallet". With the mint down, that lasted 15 s.

**The cause.** At a stopped shop these commands hold the wallet, to file their mark.

**The fix.** The command locks the file of the books' watermark while it has the wallet, and a start takes that lock before it opens the wallet. Waiting for the wallet's own lock would also have kept a second shop on the same folder waiting, which should fail at once. A lock on the folder was tried, and hung every start, since each commit takes that one.

**What it costs.** Such a start takes as long as the command.

**The test** is `test_a_start_waits_for_a_command_that_has_the_wallet`, in `lab/blackbox/test_revocations.py`.
