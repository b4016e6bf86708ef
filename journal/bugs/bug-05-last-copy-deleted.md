# Bug 05: one failed read, or another format, deletes the last copy

**Mended.** [Deleting nothing that may be the last copy](../quarantine.md) has how it showed, the cause, most of the fix and its tests.

## What that left

A damaged segment was copied to the quarantine and removed, and only then were its good chunks written to the new file. After a kill in between,
they were in the quarantine alone, where no repair looked. A repair now takes sound chunks from the copies there too.
Moving a log aside also removed its whole folder, with whatever else lay in it. Now only its own files go.

A separate review found that the first fix made one bad sector a crash loop: see [bug 57](bug-57-unreadable-and-stray-files.md). It also read that a long repair could fill the quarantine,
since room was made only while live. Copies of segments that are sound again now make room at any time. That has no test.

## The test

store: `a_repair_that_was_cut_short_takes_the_good_chunks_from_the_quarantine`. It fails when the copies are not read.
The probe's `passing_read_error` and `other_format` pass.

## What it cost

A listing of `damaged-segments/` for each file that is fetched.

## Faults together

A separate review ran 4,500 simulated rounds with four guardians under load. In most, up to three files or folders of one guardian were old, missing, cut short, zeroed or rotten. In the rest, logs and segments rotted at two.
Up to four starts in a row then met a kill, a power cut, a full disk or a failed write or fsync, at a randomly chosen disk operation, alone or with all the others stopped too.
Every guardian came back, none was convicted, none took a sound disk for lost, and no spent note was read as unspent. That ran with the fix of [bug 73](bug-73-two-marks.md), and is not kept as a test.
