# Bug 401: a long repair fills the quarantine

**Mended.** A separate test suspected it from the code. We showed it with a quarantine of four files, and not with 4 GiB on real processes.

## How it showed

A fetch of many damaged segments failed with `QuarantineFull`, which stops the guardian, although each file there had been replaced.

## The cause

Room was made only every 2 s, and only from files that had been there the time before. A quick disk can copy more than the free half in that time.

## The fix

The store makes room before it moves a segment aside. As before, it deletes only segments of which it holds a sound copy, and only while the quarantine is over half full.

## The test

store: `more_files_can_be_repaired_than_the_quarantine_holds`.

## What it cost

Two more listings of the quarantine for each damaged segment.
