# Bug 57: an unreadable sector, or a stray file, is a crash loop that blames a full disk

**Partly mended.** A stray file whose name is all in hex is not passed over.

## How it showed

With EIO in `ordering-log/`, or `lost+found` in `segments/`, every start ended with "is it full?". Since the fix for [bug 5](bug-05-last-copy-deleted.md), a bad sector in a segment stopped every start too.

## The cause

The runtime will not list a folder that holds anything but its own files. And a failed read was never damage, since it may pass, and may strike all guardians at once.

## The fix

Listing passes over whatever is not a plain file named in hex.

A failed read is damage if it fails again while a new file beside it reads well. The file is then renamed into the quarantine, and repaired like any other. A segment stays
in place until its chunk hashes are known. Any other failed read stops the guardian with `cannot read FILE`, and with what to do.

## The tests

recovery: `stray_files_are_passed_over_and_outlive_a_repair`, which fails without the new listing. The probe's `bad_sector` failed before and passes now, and `passing_read_error` still passes.

Our first form said `cannot read` of a failed write in opening the vote journal, and so blamed a full disk on a failing one. The probe's `full_disks` caught that, and
`a_full_disk_is_blamed_for_a_failed_write_and_never_for_a_failed_read` now does.

## What is left

A bad sector in a file's header, in a watermark or in `ordering-peers/` stops the guardian with that message.

A stray file whose name is pairs of lower-case hex digits, such as `2027`, is taken for one of ours. A separate review put one in each folder. In `ordering-votes/` it sends the whole journal to the quarantine, and the guardian recovers.
In `federation/` and `guardian/` the guardian stops, and takes the folder for another's. In `checkpoints/`, `proofs/` and `halt/` it is moved aside, and one of 3 bytes was deleted as a torn write. Elsewhere it was passed over.
No file of the mint is lost. Each folder would have to know the lengths of its own names, which we have not tried. recovery: `a_stray_file_with_a_name_in_hex_is_passed_over` is expected to fail.
