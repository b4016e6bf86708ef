# Bug 876: a client that has followed a lost rotation follows no later one (open)

**Found by** reading how rotation meets a signed restart. A test has since shown it for a gateway. Wallets follow links in the same way, and have no test.

**How it shows.** A restart with `--accept-loss` lost the links of a rotation, and the operators rotated again. A gateway that had saved the lost links rejects each request in the new keyset.
A wallet that has them would ask for notes in the lost keyset, which the guardians reject. No note is spent by that.

**The cause** is that of [840](bug-840-reserve-keeps-a-lost-link.md): a link names no era, so nothing tells a client to take one back. The way round for 840 does not work here, since new dealings give other keys.

**What is left to try.** Let a restart name the head of the amendments that it keeps, and have clients drop later links of earlier eras.

**The way round.** Stop each gateway, delete the file that ends in `.amendments` beside its receipt file, and start it once the mint is open.

**The test** is expected to fail. federation: `a_gateway_that_has_followed_a_lost_rotation_serves_the_next_one`.
