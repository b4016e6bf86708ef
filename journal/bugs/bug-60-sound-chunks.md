# Bug 60: nobody donates a segment that has one bad chunk

**Mended.**

## How it showed

With another bad chunk in one segment at each guardian, none came back from a start. A segment that was deleted in use was not missed until the next start.

## The cause

Chunk hashes were stored nowhere, so a file that failed its hash had no part that could be trusted. The scrub read the open descriptor.

## The fix

A segment's file ends with its chunk hashes, which its name proves. A guardian donates every chunk that matches them. Each pass of the scrub begins by listing the folder. A deleted file that is still open
is written again from its own bytes.

## The tests

recovery: `a_segment_with_another_bad_chunk_at_each_guardian_is_put_together_at_the_start`. store: `two_files_that_match_no_hash_give_each_other_their_sound_chunks` and
`a_file_that_is_deleted_in_use_is_missed_and_written_again_with_no_peers_help`. Each fails without its part of the fix.

A separate review cut such a repair short at all guardians, and found [bug 79](bug-79-hashes-in-the-quarantine.md).

## What it cost

32 bytes for each 256 KiB. Segment files are now of version 2, and older data folders are refused. Their hashes, and so the checkpoints, are as they were.
