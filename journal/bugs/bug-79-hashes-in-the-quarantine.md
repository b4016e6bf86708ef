# Bug 79: a power cut during a joint repair leaves the chunk hashes where nobody looks

**Mended.**

## How it showed

Every guardian has another bad chunk in one segment, as in [bug 60](bug-60-sound-chunks.md), and the power fails just after each has moved the file aside. A tester found this in a separate review of the disk fixes, and made that state by hand. None came back.

## The cause

A repair takes sound chunks from the quarantine, but knows them only by the chunk hashes. Those it took from the file in use or from a peer, and the new file has them only after its first fsync.

## The fix

A repair that lacks the hashes looks in the quarantine's copies before it asks its peers. The file's name proves them.

## The test

recovery: `a_segment_that_is_left_only_in_the_quarantines_is_put_together_at_the_start`. On the program from before, it waits in vain.

## What it cost

One more listing of `damaged-segments/` for each file that is fetched.
