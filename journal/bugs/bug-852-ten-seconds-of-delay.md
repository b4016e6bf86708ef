# Bug 852: the mint closes while every packet takes over ten seconds

**Open.** **Found by** trying a caveat that a separate review of the promises had listed.

**How it shows.** The README says that guardians need not know the bound on the network's delay. In simulation, blocks were still ordered when every packet took 6 s, or 9 s.
At 11 s a guardian heard no peer in ten minutes. No answer is wrong, and the mint reopens unaided once the network is quicker.

**The cause,** by our reading. The timeouts of ordering double, but those of connections are fixed. Ten silent seconds end a connection, and a handshake gets 20 s, which is then less than a round trip.
A guardian that must connect anew may so be shut out at a shorter delay.

**What could mend it.** Those timeouts could double too. But they also decide how soon a dead connection is replaced after a partition, which is far more common. It was not built.

A second reading found four limits in the way: 10 s for TCP to connect, 30 s for a dial, 20 s for the handshake at each end, and 20 s for the first ping. To keep healing quick, a new call would have to start every 10 s beside the older ones, and the handshake's time follow what the call took.
The listener would then hold a cheat's handshakes for minutes, so it must also drop a peer's older ones. That would move the limit to where TCP gives up, and not remove it.
The test below would still fail at its second assertion, since a guardian whose batch waits for seconds is rightly not ready. This was not built either.

**The test.** cheats: `the_mint_is_open_when_every_packet_takes_eleven_seconds` is expected to fail.
