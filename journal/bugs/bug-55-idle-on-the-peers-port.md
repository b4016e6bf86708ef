# Bug 55: idle connections to the peers' port delay a rejoin

**Mended,** by [the knock](../peer-network.md#strangers).

**How it showed.** With 2,000 idle connections at each peers' port, a restarted guardian took up to 18 s to rejoin.

**The cause.** Strangers could hold all the places for handshakes until those timed out.

**The fix.** A peer proves who it is with its first bytes. Until then a caller waits in a room where newer ones push it out.

**The test.** federation: `strangers_of_every_manner_and_origin_cannot_keep_a_guardian_out`. The probe's `idle_on_the_peers_port` was run again: three rejoins took 0.6 to 0.8 s, and 0.6 s without the stranger.

A separate review had the gate refuse newcomers when its room is full, as the handshakes once did. The test then failed with "the guardian is kept out".

Another called all seven real peers' ports 1,500 to 6,000 times a second each, from the peers' own address: with silence, half a knock, a forged knock in a peer's name, and a wrong version and a reset.
Sixteen rejoins, of a release and a development build, took 0.6 to 1.2 s, and 0.6 s without it.

**What it cost.** The peers' handshake begins with a knock.

**What is left.** More calls than one core can refuse, about 12,000 a second, still delay a peer's.
