# Bug 34: a slow disk, and later two deaths, stopped the mint for minutes

**Mended.**

## How it showed

A guardian whose fsync takes 20 ms or more fell ever further behind in its votes, even in an idle mint, and seemed well. Once two
others died it was needed, and first worked through its backlog: for 82 to 240 s on real processes.

## The cause

Simplex drops what a finalization has overtaken only from its mailbox's overflow. The mailbox held 1,024 messages, at an fsync each.

## The fix

It holds few (`ENGINE_BACKLOG_MESSAGES_MAX`): 16 at first, and 6 since [bug 72](bug-72-files-made-in-vain.md). The overflow loses nothing but duplicates and what is overtaken.

## The test

`a_slow_disk_that_was_not_needed_builds_no_backlog`, which failed without the fix. The test with 31 guardians still passes.
On real processes of a development build, with fsyncs of 70 ms for 60 s, a deposit after the two deaths took 9.6 s. It had not ended in 120 s.

## What it cost

No format changed. We did not measure the peak rate again.

## What is left

A slow guardian that is needed sets the pace, and the timeouts take some seconds to grow to fit it.
