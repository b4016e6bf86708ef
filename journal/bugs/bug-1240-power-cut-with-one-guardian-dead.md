# Bug 1240: with one guardian dead, a power cut closes the mint until operators act

**A limit of the design.** The fault test `together` met it, and a separate test showed it on real processes. No answer is wrong.

**How it shows.** One guardian is off or its seat is empty, and the rest lose power. With two of seven dead, three reboots are enough. All say that every guardian must answer the roll call. They open once f+1 operators have run `--confirm-copy`.

**The cause.** `is_roll_complete` wants f+1 open peers, or all n. The silent guardian might be the only one with a receipt that the others, as images, have lost. See [no folder vouches for itself](../no-folder-vouches-for-itself.md).

**Why the rows cannot help.** The idea was to leave out a guardian whom the reserve's rows show to have been away before the cut. But take two histories that are the same up to a moment T, long after guardian G has stopped.

- In the first, the others and the reserve lose their power at T, and start again later. G stays dead.
- In the second, images are taken at T. G comes back, and payments are made. Later G is off again, and the others and the reserve start from the images.

All machines that run hold the same bits in both, with any note that G was away, and G is silent in both. The second must wait, since G has a later receipt, and the fault model promises that one such disk is enough. So the first waits too.
To open it would give up that promise for every image that was taken while a guardian was down. `one_true_disk_keeps_images_closed_and_the_true_folders_are_not_spoiled` asserts the default.

[A separate review](../review-of-the-door-and-six-limits.md) found that this stands, and extended it to a reserve that runs on, as in the test, and to three reboots of seven. In the second history, let the rebooted guardians and the dead ones be cut off from the reserve and from the others at T.
They answer without rows after a second, since payments must go on without the reserve, and then go back to their images. Those who ran on see the same silence as in a power cut.

**The test.** cheats: `after_a_power_cut_with_one_guardian_dead_the_rest_wait_until_two_operators_give_their_word` asserts the safe default.
