# Bug 404: a guardian on a link of 0.5 Mbit/s could not fetch a checkpoint

**Mended.** It is what [bug 105](bug-105-late-chunks.md) left.

**The cause.** A connection ended when no whole message came in 10 s, though its bytes kept coming. A fetch asks for three chunks at once, and at 0.5 Mbit/s they take 12.6 s together.

**The fix.** Each 16 KiB of a message counts as a sign of life. That serves every long message, and not only chunks. A dead connection still ends after 10 s. A cheat gains nothing, since pings kept its connection open already.

Asking for less lost twice: bug 105 spaced the asks, and we tried [two chunks at once](../patches/bug-404-two-asks.patch).

**The cost.** A peer's message of over 16 KiB is read in pieces, and copied once more. We did not measure the peak rate again. A write that takes 60 s still ends its connection.

**On real processes.** Four guardians each had 0.5 Mbit/s, and one lost a ledger of 4 MB. With a request every 20 s, it caught up within the run's 400 s. Without the fix it had not fetched 1 MB.
With a request every 5 s, it had 2 MB when the run ended after 180 s, and again none without the fix. One run each.

**The tests.** transport: `a_connection_lasts_while_a_long_message_trickles_in_and_no_longer`. It replaces the store's expected failure, which had the old rule written into it.
store: `a_fetch_on_a_slow_link_takes_little_more_than_its_bytes_need` now has 0.5 Mbit/s too, where the bytes need 131 s and take 161.
