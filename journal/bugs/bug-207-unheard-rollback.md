# Bug 207: a guardian may forget a vote that no peer has saved

**Mended, up to a limit:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Open.** The ordering tests found it. Such a guardian counts among the f, so nothing forks, and no answer is wrong. It may be convicted of a double vote.

**How it shows.** A disk goes back by a moment in which no peer heard the guardian, or rot leaves just what a torn write would have. The guardian starts, and may vote again in an open view.

**The cause.** In one history the guardian crashed before the vote, and must vote if a joint power cut is to heal. In the other it voted, and the disk went back. Its disk and its peers' answers are the same in both:
[bug 4](bug-04-missed-rollback.md) has the pair for a rollback, and [bug 16](bug-16-rot-in-the-last-write.md) for rot.

**What [the anchor](bug-201-paid-twice-in-the-window.md) changes.** A copy votes only once the others have ordered a block without it, [whatever its run file says](bug-430-leftover-run-file.md). So does a folder whose log ends before the height that its anchor records.
Disk images and rot are what is left.

**The test.** ordering: `a_rollback_that_no_peer_has_heard_is_noticed` is expected to fail.
