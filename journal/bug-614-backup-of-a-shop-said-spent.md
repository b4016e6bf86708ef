# Bug 614: A shop's backup answered `spent` to a token that had paid

**Found by** a separate test of the wallets.

**How it showed.** A shop's folder was put back, with no restore. A delivery that it had answered with `paid` now got `spent`, or `late`.

**Cause.** Only a restore, a payment or `checkOvertaken` read the original's marks, and a shop need call none of them.

**Fix.** Before its first `late` or `spent`, a process looks for a copy at its next tag. And a request that finds its tag used, or a refused delivery, reads the mark under that tag.
A flag in memory keeps it to one look. Otherwise any payer could have the shop show its next tag at will.

**Cost.** One or two questions after such a refusal. If the mint is silent at the first look, the answer is `pending`.
As in [bug 547](bug-547-image-pays-a-request-again.md), a tag that the original left free hides the later ones, so a backup should still be restored.

**Test.** `web/test/paid-once.test.ts`, and `web/test/known-bugs.test.ts` for the free tag.
