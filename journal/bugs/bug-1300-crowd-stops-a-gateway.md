# Bug 1300: a crowd brings a gateway to nothing

**Partly mended.** A separate test of the limits found it on `8c260d9b`. It takes no fault and no attacker, and no answer is wrong.

**How it shows.** Each member opened one TLS connection from its own address, sent one request, and waited 30 s. The gateway had half a core, and its metrics showed no error.

| it can serve, a second | offered | it serves | told to try later |
|---|---|---|---|
| 510 | 255 | all | none |
| 455; 496 | 1,365; 1,488 | **none,** from 25 s into the rush | none |

**The cause.** The HTTP server accepted every connection. Each then waited for the shared budget several times, with no deadline, so all advanced at one pace. Once the seats were full, a newcomer evicted the oldest connection, which was the nearest to its answer. So none finished.
Only the throttle said "try later". It counts calls at the guardians, and never saw this queue.

**The fix.** Every HTTP server has [one door](../one-door.md), where all waiting is done. With its first version the same crowd was served at 457 a second of a possible 538, with a median wait of 0.4 s.

Real wallets come back when they are turned away, and [with them](../runs/real-wallets.md#a-gateway-of-one-core-in-a-crowd) a gateway served only 60 to 80% of what it can.

**What it costs.** An eighth of a server's connections are kept for the line. A member who is turned away before a TLS handshake gets no words, only a closed connection.

**The tests.** transport: `a_crowd_leaves_a_server_half_of_what_it_serves_when_calm`, which failed before, `each_of_a_crowd_is_served_to_the_end_or_told_at_its_first_call_to_try_later`, `silent_connections_from_many_addresses_do_not_keep_a_member_waiting`, and those in `door.rs`. All use simulated time.
