# Bug 1664: a test of stand-ins counted the wrong thing

**Mended, in the test.** Found when the mend of [1562](bug-1562-young-mint-waits-for-an-old-row.md) shifted its default seed. The product was not at fault.

`others_stand_in_for_slow_verifiers` demanded that more than four guardians verify each request. At first it counted only after one round, when the authors had named other verifiers. Counting from the first round left seeds 11 and 14 failing.

**The cause.** We had guessed that nobody had named the slow guardians there. That was wrong: on both seeds, others stood in eight times.
But the slow guardians admit requests too, and their batches take 3 s to arrive. The test counted those as admitted before anybody could verify them, which cancelled the stand-ins.

**The fix.** It now demands stand-ins by their own counter, in the same four rounds. It takes the ratio once the slow batches have arrived. The five rounds, their timing and their limit are as before. It passes on seeds 0 to 19.
