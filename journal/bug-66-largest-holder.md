# Bug 66: strangers at hundreds of addresses can have a busy HTTP client hung up on

**Partly mended.**

**How it showed.** A separate review of [bug 46](bug-46-http2-burst.md) had idle connections cut off a gateway's busiest ones. One of [bug 47](bug-47-payouts.md) had unfinished bodies cut off long deliveries of payouts.

**The cause.** When a server's memory is full, the address that holds most makes way. Strangers who spread their holdings over enough addresses each hold less than an honest proxy does.

**The fix.** Those two entries have it. Idle connections no longer count against a busy one's growth, that growth is not held against a connection with earnings, and a delivery that is cut off is shortened.

**The test** of what is left is transport: `nor_one_that_has_no_earnings`, which is marked as expected to fail.

**What it cost.** Nothing that we measured.

**What is left.** Strangers who keep 256 MiB of calls unfinished, from 200 addresses or more, can have a much used HTTP/2 connection without earnings hung up on. By our reading the same goes for an address
with more calls under way, or more connections, than each of theirs. It gets no error's number. A wallet takes that for an unknown outcome and asks again, so it costs time and no money.

A separate review read that what earnings excuse had no bound. One address could have filled the room with it, and every newcomer would then have been the largest holder.
Now at most half of a room is excused: `a_source_that_is_excused_cannot_keep_newcomers_out`. Idle HTTP/2 connections keep what they have grown to, so those do take room among the calls.
One address with earnings can use up that half, by our reading. A busy connection that has earnings is then as exposed as one that has none.
