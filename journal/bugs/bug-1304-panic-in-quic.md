# Bug 1304: a panic in the parser of QUIC would stop a guardian

**Open.** It was found by reading. No packet that does it is known.

Peers, workers, listed gateways and 32 clients with an accepted request can reach the library that parses QUIC. A guardian stops at any panic, since that may be a broken invariant. We fuzz our own decoders, but not that library. So one such packet could stop every guardian that its sender can reach. Nothing would be lost.

**What could mend it.** Fuzzing would make it less likely, and a panic in that task could end only its connections. Neither has been tried.

**No test** shows it, for want of such a packet.
