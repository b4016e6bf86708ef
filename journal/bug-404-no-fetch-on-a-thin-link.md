# Bug 404: a guardian on a link of 0.5 Mbit/s cannot fetch a checkpoint

**Open.** It is what [bug 105](bug-105-late-chunks.md) left, and is shown in simulation only.

## The cause

A fetch asks for at least three chunks at once. At 0.5 Mbit/s they take 12.6 s together, and a connection ends when no whole message comes in 10 s. Bug 105 tells of an attempt to space the asks.

We also tried [two chunks at once](bug-404-two-asks.patch). The test still failed, and so did `lost_messages_are_asked_for_again`, which ran out of time.

## The test

store: `a_chunk_comes_before_its_connection_ends_on_a_link_of_half_that` is expected to fail.
