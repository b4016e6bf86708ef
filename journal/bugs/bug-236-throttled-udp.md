# Bug 236: throttled UDP stalled the mint

**Found by** a separate test of the core.

**How it showed.** Links had moved to QUIC. A firewall then limited UDP to 40,000 bytes a second, while TCP was clean. For a minute or more the mint served 1 to 7 of 20 requests a second.

**The cause.** Only silence ended a QUIC link, and such a firewall lets enough through that there is none.

**The fix.** Each end compares QUIC's loss with what TCP lost before the move. If it is over 15% plus twice that, in two periods of 3 s in a row, the link ends as if it had fallen silent.
One period could be a short outage. The timer of silence could not do the job, since any packet resets it.

**The cost.** If a path's loss jumps that high for TCP too, its links are dialled once more. They then move to QUIC with the higher figure, and stay.

**The test.** wan's packets: `where_udp_is_throttled_the_link_ends_and_the_next_one_serves_over_tcp`.
