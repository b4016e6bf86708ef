# Bug 72: a slow disk made files in vain, and was of no use for 16 s

**Mended.** The fix for [bug 16](bug-16-rot-in-the-last-write.md) had caused it.

## How it showed

The probe's `slow_disk_and_two_deaths` broke P13, with seed 90315 on `37aaad7`. One guardian's fsyncs take 70 ms, two others die, and a member was served after 15.8 s, where 15 are allowed.
Four more runs side by side took 16.5 to 20.2 s, and four of `5411913` took 12.2 to 13.6 s.

## The cause

An engine that cannot keep up has [a mailbox](bug-34-slow-engine-backlog.md) full of finalizations, and leaps from one to the next. Each leap takes a new file of the vote journal.
The files of the two views after it were then made too, and deleted unused. To make a file takes three fsyncs and to delete one takes one, all under one lock.
The tests' disk charged nothing for either, so they did not see it.

## The fix

No files are made ahead after a leap, unless it begins a term. The mailbox holds 6 messages, where it held 16.

## The test

ordering: `a_disk_that_is_slow_to_make_files_is_soon_of_use` has a disk that charges for both, and allows 7.5 s.

| | neither | no files after a leap | the smaller mailbox | both |
|---|---:|---:|---:|---:|
| the next block, after | 17.4 s | 10.7 s | 9.1 s | 6.3 s |

With the fix, on a quieter machine, the scene took 7.6 s with seed 90315, and 6.8 to 8.4 s with the other three.

We first tried mailboxes of 4 and 8, and the test of [bug 68](bug-68-silent-voter.md) failed with both: a silent cheat cost two terms, and a dead one only one. So we ran its scenario with eight seeds and both of its disks.
Its rule held in 14, 10, 12 and 14 of those 16 cases with mailboxes of 6, 8, 12 and 16, which shows no trend. We took 6, with which that test passes unchanged.

## What it cost

After a leap, one more view waits for its file. In those 16 cases the slowest batch took 1.90 s on average, where it took 1.87. No format changed.

## What is left

A slow guardian that is needed still works off six leaps, and then sets the pace. [Later](../quiet-mint.md#a-slow-disk-that-becomes-needed) that became two.
