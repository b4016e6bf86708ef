# A start that waits only for its own files

## The problem

commonware's runtime begins with `syncfs`, so that nothing acts on writes which a killed process left in the page cache. That also waits for every other program's writes to the same file system.
On a busy disk a start took 14 to 25 s, where it takes 1.7 s at rest. The call has no switch, and the library's version is fixed by its formats.

## The options

| | |
|---|---|
| Say what the start waits for, and ask for a file system of its own | It was the state of things. Seven guardians that restart together stay closed that long |
| A disk of our own under the runtime's trait | It would have to repeat two released file headers, and how a torn one is recovered |
| Start the runtime on a symbolic link, and then turn the link | Rejected [before](quic.md#a-start-that-waits-for-the-disk): anyone can remove a link, and the lock would be on the wrong folder |
| **Start it on `/proc/self/fd/N`, and then turn that descriptor** | A descriptor is the process's own. We take the library's lock on the true folder ourselves |

The library's `syncfs` now meets an empty folder in `/dev/shm`. Before the descriptor is turned, each of our files, their folders and all folders above are fsynced, on eight threads.
That is more than before in one case: a log that is linked to another disk was never covered.

## What it costs

An fsync of a clean file took 50 µs on a virtual disk. Five billion notes have about 10,000 files. On a disk with a slow cache flush that may be seconds, which we have not measured.
A guardian now needs `/proc`. And ext4 can still make one fsync wait for a commit of its journal, which holds some of the other programs' data.
