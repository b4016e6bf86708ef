# Bug 870: an image that started slowly shut the true folders out

**Found by** [repeated runs under load](../runs/last-runs.md#ten-runs-in-a-row). It is what the fix of [bug 212](bug-212-pin-shuts-true-folders-out.md) had left.

**How it showed.** Disk images opened, and only moved the pin. With the true folders back, the mint stayed closed: one image had left a row for block 15, where the other three had left 14.

**The cause.** A guardian's first row is meant to be the certificate that its log came with. It read that from ordering's status, by when a slow starter had fetched a new block.

**The fix.** Ordering's handle keeps the certificate of the start, beside its height. It costs nothing.

**The test.** federation: `images_that_have_only_moved_the_pin_do_not_shut_the_true_folders_out`, which meets the race only by chance.
With a pause of 6 s patched into one guardian's start, it failed three times of three without the fix, and passed three times with it.
