# Bug 237: a dead address of a guardian's name cost 10 s at a time

**Found by** a separate review. It is what bug 147 left, whose fix was for clients.

**The cause.** commonware resolves a peer's name, and dials one of its addresses at random.

**The fix.** The peers' network sees that look-up, and races the other addresses with the chosen one, by the code that clients use. So an overlay's network now resolves names too.

**The cost.** A slow address may get a second call, which is dropped.

**The test.** transport's connections: `a_dead_address_of_a_name_delays_no_peer_for_a_second`.
