# Bug 83: queries that wait behind a shown receipt take memory that is not counted

**Mended.**

## How it showed

8,000 sessions from 250 addresses each filled their buffers, and sent a frame of 1 KB: a false receipt to `Show`, and 1,023 times `Ready`. A real guardian grew by 1,701 MB, where its seats and the strangers' budget allow 1,536.

**Who found it:** a separate review of the fix for [bug 77](bug-77-small-queries.md).

## The cause

A frame's queries were counted only once its receipt had been paid for and judged. In a crowd that takes a whole round, and each session kept 150 KB meanwhile.

## The fix

They are counted as soon as they are decoded. The same case then took 1,433 MB. These are single runs, of a release before and a development build after.

## The test

cheats: `queries_that_wait_behind_a_shown_receipt_count_for_their_memory`. Without the fix, sessions that take more than the budget are all kept.

## What it cost

Nothing. A gateway's first frame is counted a little earlier.
