# Bug 405: the list of eras outgrows a message

**Open.** We found it while building [the signed restart](signed-restart.md).

## The cause

Guardians tell each other of every seal and restart in one message of 64 KiB, each with t signatures. That holds about 60 restarts with seven guardians, and 18 with 31.
After that, a guardian with an old or empty folder cannot learn the era from its peers. The cure is to send the list in parts, which was not tried.

## The test

guardian: `seven_guardians_can_tell_each_other_of_a_hundred_restarts` is expected to fail. It shows the length. We did not run that many restarts on real processes.
