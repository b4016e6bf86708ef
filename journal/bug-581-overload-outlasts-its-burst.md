# Bug 581: overload outlasted its burst

**Found by** `overload.toml` on many machines, in [work that did not land](refused-work.md). The fix is that work's.

**How it showed.** Each gateway stopped at 21,000 calls a second with idle cores. Calls took 15 s to be read, members asked every gateway at once, and the mint never recovered.

**The cause.** A refused call earns nothing, and without earnings HTTP/2 is read a kibibyte at a time, at the price of its smallest frames. So a gateway could not refuse calls as fast as they came.

**The fix.** Bytes that prove to be a large piece of a body get the difference back, for the connection's next read. That costs one atomic update for each piece.

**The test.** transport: `only_large_pieces_of_a_body_buy_more_reading_and_only_once`, which checks the price and not the overload.

**What is left.** With this fix and more network threads, that work's p99 came back 16 s after the burst, where the workload allows 5. We did not run it on many machines again.
