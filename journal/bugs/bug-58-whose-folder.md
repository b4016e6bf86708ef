# Bug 58: another guardian's folder aborts every start, and a second guardian waits

**Mended.**

## The cause

A folder was bound to the federation only, so the engine replayed another's votes and aborted. The runtime waits without end for its lock on the folder.

## The fix

The first run leaves its identity in `guardian/`. Another guardian stops there, with the folder unchanged. Without that mark, a journal of another's votes is moved aside, and the guardian recovers.
A start waits 5 s for the lock, and then exits with a message.

## The tests

recovery: `the_folder_of_another_guardian_is_not_taken_for_ones_own` and `a_second_guardian_on_one_folder_exits`. Each fails without its check.

## What it cost

One more folder in the data folder.
