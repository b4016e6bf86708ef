# Bug 1678: a simulated member kept one note twice

**Mended.** Seed 7101892 of the simulator found it. It was no fault of the product.

**How it showed.** A member stopped with "a sound call was rejected: the same note is handed in twice".

**The cause.** A rotation had retired the keyset of a race, so all its requests were refused. Each loser put the contested note back into the purse, and a later request drew both copies. The guardians rightly rejected that.

**The fix.** A note goes back only if the purse lacks it.

**The test** is `simulator::seeds_from_7101892`.
