# Bug 1242: true folders stay closed after images have ordered one block

**Open.** The probe found it. It is what [bug 205](bug-205-true-folders-taken-for-old.md) left. No answer is wrong.

**How it shows.** All guardians go back to images that were taken under load, and the reserve has lost its rows. The images open, and order a request that was waiting. When the true folders are put back, they say that the reserve "knows of another block", until a signed restart with `--accept-loss`.

**The cause.** The images leave rows for their block. A row does not say whether anybody got a receipt from it, so the true folders must assume that somebody did.

**What to try.** A guardian that halts for lost history could withdraw its row. That needs a model first, and has not been tried.

**The test.** cheats: `true_folders_reopen_the_mint_after_images_have_ordered_a_block_for_nobody` is expected to fail.
