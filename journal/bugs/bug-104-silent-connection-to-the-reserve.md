# Bug 104: one silent connection stopped a guardian's payouts until it was restarted

**Mended.** No money was lost.

**Who found it.** A tester, in a separate review of the guardians.

**How it showed.** The reserve was behind a proxy with TLS, as the documents advise. The proxy's open connections fell silent once, and new ones worked. A redemption was not paid in 400 s, and no guardian dialled again.

**The cause.** The proxy offered HTTP/2. There a call that times out ends only its stream, and the next uses the same connection.

**The fix.** Every client that may use TLS now speaks HTTP/1.1, as the gateway's did already. A call that times out takes its connection with it.

**The test.** federation: `a_connection_that_falls_silent_is_not_used_again` timed out before the fix.

**What it cost.** Behind such a proxy a guardian has a connection for each call under way, as it has without one. A proxy that speaks only HTTP/2 will not do.

**Afterwards,** in a separate review, the first case was paid after 16 s and 15 s. With 113 connections open when all fell silent, it took 63 s, since each must time out once.
