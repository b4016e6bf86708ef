# Bug 278: After an accepted loss, the words missed new money, and a restore went unnoticed

## How it showed

Separate tests showed both in the command-line wallet. The library had the same rules, and its tests showed the same: the words found 1,000 of 2,700.

## The cause

The wallet trusted that a tag which once had a record keeps it, and that the list of notices never gets shorter.

## The fix

A position shows how many losses there were. On a new one the wallet draws a new series, reissues its balance there, and reads the notices from the start. It remembers the notices that it has dealt with, or each earlier restore would be news again. A wallet that has had no receipt skips the reissue.

## The cost

The usual fee, unasked, once for each accepted loss. A restore reads the whole list. A device that an earlier release restored may take that for news once, and then doubts its spent tokens.

## The test

`web/test/losses.test.ts`.
