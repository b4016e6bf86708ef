# Bug 59: a server aborted when its log could not be written

**Mended.**

## How it showed

With the log's reader gone, 72 bytes from a stranger ended a guardian. With the log on a full disk, neither it nor the reserve started.

## The cause

The logging library reports a failed write with `eprintln!`, which panics when that fails too.

## The fix

A thread of its own writes the log, and ignores errors. Silencing the library was not enough: a separate review stopped all guardians with a reader that
merely stalled. A caller now waits 100 ms at most for its line, and not at all while the reader is stalled. No process dies of `ulimit -f` any more, and
the program's last message cannot panic.

## The test

`a_log_that_cannot_be_written_stops_no_server` runs a whole federation with its logs on `/dev/full`. It does not pass on the program from before.
`a_reader_that_stalls_holds_up_nobody_and_later_gets_the_first_lines` shows the other half. A separate review took the 100 ms limit out, and that test then hung until it was killed after 20 s.

## What it cost

Lines that cannot be written are lost without a word, and so are those beyond 4,096 that wait for a stalled reader.
