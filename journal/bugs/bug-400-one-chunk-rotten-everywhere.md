# Bug 400: one chunk that rots at every guardian closes the mint

**Mended.** No answer was wrong. [A separate review](../review-of-the-faster-mint.md) found it, and a separate test repeated it on real processes.

## How it showed

Each guardian had another flipped bit in the same chunk of a segment. Every byte had sound copies, and yet all stayed at "catching up: 0 of 1 MB". The same bit at all did the same.

## The cause

A repair took and donated only chunks that matched their hash.

## The fix

A repair keeps its rotten copy of a chunk, and a donor answers with that, marked as `Rotten`. A guardian takes each bit's majority of its own copy and two others, for every pair, so a cheat's copy spoils nothing.
Once half of its peers have only rotten copies, it also tries each single bit of its own, [as in the log](bug-every-log-damaged.md). Nothing is used unless it matches the chunk's hash.

## The tests

recovery: `a_chunk_with_other_bad_bytes_at_each_guardian_is_put_together` and `the_mint_serves_after_the_same_flip_in_every_copy_of_a_segment`.
The test that a segment which all have lost is named and kept now inverts a byte, where it flipped a bit. Its assertions are the same.

## What it cost

One more message between guardians, which an older one takes for silence. While a chunk cannot be mended, each peer sends its 256 KiB about once a second, within its rate for donations.
A search takes seconds of one core for each chunk, and begins anew with each fetch.

## What is left

Two or more bits that are wrong at all in one chunk take a backup: see [bug 403](bug-403-lost-in-every-log.md). So does a segment whose chunk hashes have rotted at all as well.
