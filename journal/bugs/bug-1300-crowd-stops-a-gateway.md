# Bug 1300: a crowd brings a gateway to nothing

**Open.** A separate test of the limits found it on `8c260d9b`. It takes no fault and no attacker, and no answer is wrong.

**How it shows.** Each member opened one TLS connection from its own address, sent one request, and waited 30 s. The gateway had half a core, and its metrics showed no error.

| it can serve, a second | offered | it serves | told to try later |
|---|---|---|---|
| 510 | 255 | all | none |
| 455; 496 | 1,365; 1,488 | **none,** from 25 s into the rush | none |

**The cause.** The HTTP server accepts every connection. Each then waits for the shared budget several times, with no deadline, so all advance at one pace. Once the seats are full, a newcomer evicts the oldest connection, which is the nearest to its answer. So none finishes.
Only the throttle says "try later". It counts calls at the guardians, and never sees this queue.

**What could mend it.** The server could refuse at the door, by the time that calls have waited there. That may end [bug 1302](bug-1302-collapse-outlasts-a-burst.md) too. It has not been tried.

**The test.** transport: `a_crowd_leaves_a_server_half_of_what_it_serves_when_calm` is expected to fail. It counts answers in simulated time, with 100 seats.
