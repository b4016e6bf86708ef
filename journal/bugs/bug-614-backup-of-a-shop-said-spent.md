# Bug 614: A shop's backup answered `spent` to a token that had paid

**Found by** a separate test of the wallets.

**How it showed.** A shop's folder was put back, with no restore. A delivery that it had answered with `paid` now got `spent`, or `late`.

**Cause.** Only a restore, a payment or `checkOvertaken` read the original's marks, and a shop need call none of them.

**Fix.** Before its first `late` or `spent`, a process looks for a copy at its next tag. And a request that finds its tag used, or a refused delivery, reads the mark under that tag.
A flag in memory keeps it to one look. Otherwise any payer could have the shop show its next tag at will.

**Cost.** One or two questions after such a refusal. If the mint is silent at the first look, the answer is `pending`.
As in [bug 547](bug-547-image-pays-a-request-again.md), a tag that the original left free hides the later ones, so a backup should still be restored.

**[An attempt](../patches/bug-614-look-past-free-tags.patch) at that cost the shop its privacy.** Its one look asked for the next 65 tags, and in the simulation the backup then answered `paid`.
But no shop can tell that it is no backup, so every shop looks. One late payer had it show the tags of all its next 20 sales in one question, where today it shows one. To skip the tags that were shown would leave the next backup a wider gap.
Nor can it answer `pending` instead. Without that look it sees the same whether its original or a stranger has spent the token, so it could never call a whole token `spent`.

**Test.** `web/test/paid-once.test.ts`, and `web/test/known-bugs.test.ts` for the free tag.

**Since then** a shop reads [the request's own tag](../paying-once.md) before it refuses, which mends the rest.
