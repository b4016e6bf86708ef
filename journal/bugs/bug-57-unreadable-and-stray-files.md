# Bug 57: an unreadable sector, or a stray file, is a crash loop that blames a full disk

**Mended.**

## How it showed

With EIO in `ordering-log/`, or `lost+found` in `segments/`, every start ended with "is it full?". Since the fix for [bug 5](bug-05-last-copy-deleted.md), a bad sector in a segment stopped every start too.

## The cause

The runtime will not list a folder that holds anything but its own files. And a failed read was never damage, since it may pass, and may strike all guardians at once.

## The fix

Listing passes over whatever is not a plain file named in hex.

That was not enough. A separate review put a file named `2027` in each folder. In `ordering-votes/` it sent the whole journal to the quarantine. In `federation/` and `guardian/` the guardian took the folder for another's.
In `checkpoints/`, `proofs/` and `halt/` it was moved aside, and one of 3 bytes was deleted as a torn write. Now each folder says which names can be its own (`Partition::can_hold`), and so does its quarantine.
Contents never make a file a stray, so a damaged one of ours is always seen. The check of versions still looks at any file in hex that has the runtime's header, since another version may have other names.

A failed read is damage if it fails again while a new file beside it reads well. The file is then renamed into the quarantine, and repaired like any other. A segment stays
in place until its chunk hashes are known. Any other failed read stops the guardian with `cannot read FILE`, and with what to do.

## The tests

recovery: `stray_files_are_passed_over_and_outlive_a_repair`, which fails without the new listing. The probe's `bad_sector` failed before and passes now, and `passing_read_error` still passes.

recovery: `a_stray_file_with_a_name_in_hex_is_passed_over` was expected to fail. It now has such a file in all eleven folders, and fails on the program from before.
disk: `a_stray_file_is_neither_listed_nor_moved_nor_counted_as_set_aside` tries three more names, also in the quarantine.

Our first form said `cannot read` of a failed write in opening the vote journal, and so blamed a full disk on a failing one. The probe's `full_disks` caught that, and
`a_full_disk_is_blamed_for_a_failed_write_and_never_for_a_failed_read` now does.

## What is left

A bad sector in a file's header, in a watermark or in `ordering-peers/` stopped the guardian with that message, until [bug 402](bug-402-bad-sector-in-a-header.md) was mended.

A file with the very form of name that its folder uses, such as 16 hex digits in `ordering-votes/`, is taken for a damaged one of ours. Nothing could tell the two apart.
