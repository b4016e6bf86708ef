# Bug 785: a chunk is not rebuilt if half the guardians share a bad part, and the rest another (open)

**Found by** a separate test of the servers.

**How it shows.** One sector of a chunk is bad at four guardians, and another at the other three. The mint stays closed, though their copies together hold every byte.

**The cause.** Copies are combined only by majority. Trying each sector's variants against the hash has not been built.

**The way round.** A sound copy of the segment at one guardian reopens the mint.

**The test.** `last_copy::segments_are_rebuilt_if_half_the_guardians_share_one_rot_and_half_another` is expected to fail, and then takes the way round.
