# Bug 1240: with one guardian dead, a power cut closes the mint until operators act

**Open.** The fault test `together` met it, and a separate test showed it on real processes. No answer is wrong.

**How it shows.** One guardian is off or its seat is empty, and the rest lose power. With two of seven dead, three reboots are enough. All say that every guardian must answer the roll call. They open once f+1 operators have run `--confirm-copy`.

**The cause.** `is_roll_complete` wants f+1 open peers, or all n. The silent guardian might be the only one with a receipt that the others, as images, have lost. See [no folder vouches for itself](../no-folder-vouches-for-itself.md).

**What to try.** Leave out a guardian whom the reserve's rows show to have been away before the cut. Rows may be out of date, so that needs a model first. It has not been tried.

**The test.** cheats: `a_power_cut_heals_although_one_guardian_has_long_been_dead` is expected to fail.
