# Bug 56: open files grow with the ledger

**Mended.**

## How it showed

Each segment held two descriptors, so all guardians reached their limit together. Sessions could take three quarters of it, whatever the store held. Nothing warned of memory running out.

## The fix

The store keeps the 48 files that it used last open, and opens others when it needs them. One that was deleted or cut short meanwhile counts as damaged.
384 descriptors are set aside before the sessions get their part. `harbormint status` warns when under 8 GB of disk are left or over 60% of the memory is in use, and so do the alerts
`DiskLow` and `MemoryLow`. The guide gives the growth for each year, by arithmetic.

## The tests

recovery: `a_guardian_can_have_more_segments_than_descriptors`, and store: `few_files_stay_open_and_one_that_goes_while_it_is_closed_is_fetched_again`. Both fail when no file is closed.
guardian: `a_guardian_warns_well_before_disk_or_memory_runs_out`. The flood of idle connections was not run again.

## What it cost

With more than 48 segments, a hit in one that is closed takes an open and a read of its header, four at a time. That was not measured. A new note, which hits nothing, costs what it did.
