# Bug 783: a chunk was not rebuilt although most guardians had each byte

**Found by** a separate test of the servers.

**How it showed.** Seven sectors of one chunk were each bad at three guardians of seven, and any two guardians shared one. The mint stayed closed.

**The cause.** No three copies mended each other. The vote of all copies was right, but was only searched for a flipped bit.

**The fix.** The vote is first held against the chunk's hash. [Bug 785](bug-785-rot-shared-by-half.md) is what remains.

**The cost.** One hash of a chunk for each vote.

**The test.** recovery: `a_chunk_whose_every_byte_is_sound_at_most_guardians_is_put_together`.
