# Bug 1664: a test of stand-ins counted after the authors had named others

**Partly mended, in the test.** Found when the mend of [1562](bug-1562-young-mint-waits-for-an-old-row.md) shifted its default seed.

`others_stand_in_for_slow_verifiers` paid one round, and then demanded that more than four guardians verify the next ones.
But an author soon stops naming a slow peer, and then nobody needs to stand in. It failed on 2 of 6 other seeds before that mend, and on 3 after it.

It now counts from the first round, and passes on 18 of seeds 0 to 19. On 11 and 14 the payments are prompt, and the count is not above four.
Our guess is that the authors had not named the two slow guardians there. That was not traced. CI runs seed 0.
