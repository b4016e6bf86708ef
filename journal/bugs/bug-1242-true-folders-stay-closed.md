# Bug 1242: true folders stay closed after images have ordered one block

**A limit of the design while the images have not halted. Open once they have.** The probe found it. It is what [bug 205](bug-205-true-folders-taken-for-old.md) left. No answer is wrong.

**How it shows.** All guardians go back to images that were taken under load, and the reserve has lost its rows. The images open, and order a request that was waiting. When the true folders are put back, they say that the reserve "knows of another block", until a signed restart with `--accept-loss`.

**The cause.** The images leave rows for their block. A row does not say whether anybody got a receipt from it, so the true folders must assume that somebody did.

**What cannot be told.** Let the images be replaced before any has halted. In one history the request's sender is gone before the answer, and in the other it gets its receipt.
A row is stored before the answer, and an answer leaves no trace at the reserve. So the true folders and the reserve hold the same bits in both, and to open would contradict a receipt in the second.

[A separate review](../review-of-the-door-and-six-limits.md) found that this stands while the images have not halted, and added a step. It would not help if a row said that nobody has been answered yet. The reserve may be cut off after it has stored that row, and the sender may come back.
The guardians must then answer without the reserve, which holds the same bits.

**What to try** for images that have halted. A guardian that has sent no answer from a block, and now never will, could withdraw its row. It would have to keep on its disk which blocks it has answered from, and the reserve would need a new kind of row. That needs a model with a rival block and with halts, and has not been tried.

**The tests.** cheats: `true_folders_wait_for_a_signed_restart_after_images_have_ordered_a_block` asserts the safe default.
`true_folders_reopen_the_mint_after_images_have_ordered_a_block_for_nobody_and_halted` is expected to fail.
