# Bug 7: the reserve signed a verdict that was not on its disk

**Mended.**

## How it showed

The reserve was killed between writing a deposit and syncing it. Started again, it signed that the deposit was made, and a power cut then undid it:
9 times of 9 in the probe's `power_cut_of_reserve`.

## The cause

SQLite recovers its log from the page cache, and cannot know that it was never synced. An answer that writes nothing syncs nothing.

## The fix

Opening the database checkpoints the log, which syncs both files, and fails if another program prevents that. The reserve also syncs its folder at every
start and before it prints its key. `setup` likewise syncs the name of an identity or key file that it finds, and `dev` that of its federation file. The wallet had the same fault: bug 23.

## The test

`what_a_killed_run_left_in_the_log_survives_a_power_cut_after_the_next_start` takes the log away after a start. It fails without the checkpoint.
The probe's scene makes the real cut. The syncs of names have no test: on ext4 any other sync saves them too.

## What it cost

A start copies up to 128 MiB of log into the database, and fails while another program, such as a backup, has a transaction open in it.
