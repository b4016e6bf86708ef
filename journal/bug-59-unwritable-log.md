# Bug 59: a server aborted when its log could not be written

**Mended.**

## How it showed

With the log's reader gone, 72 bytes from a stranger ended a guardian. With the log on a full disk, neither it nor the reserve started.

## The cause

The logging library reports a failed write with `eprintln!`, which panics when that fails too.

## The fix

It is told to report nothing, and the program's last message is written in a way that cannot panic.

## The test

`a_log_that_cannot_be_written_stops_no_server` runs a whole federation with its logs on `/dev/full`. It does not pass on the program from before.

## What it cost

Lines that cannot be written are lost without a word.
