# Bug 67: the benchmark copied a folder while its guardian still wrote

**Mended.**

## How it showed

Storm 51017 failed before its first fault, with "cannot copy a guardian's data: No such file or directory". The guardian was left paused, and so was not live at the end.

## The cause

To keep an old disk, the benchmark pauses a guardian and copies its folder. But the signal only asks for the pause. A thread could still delete a file that had been listed. The mint was not at fault.

## The fix

The benchmark waits until the kernel says that the whole process has stopped.

## The test

`no_thread_runs_on_in_a_guardian_that_is_seen_to_be_paused` fails without the wait, and passed 24 runs of 24 with it. Storm 51017 then held, with its 23 faults. A separate review read the fix, and found no case in which the wait ends early or never.

## What it cost

Nothing.
