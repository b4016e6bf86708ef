# Bug 744: With a fee, a fresh deposit may not pay three prices offline

**Found by** a separate test of the wallets. **Open.**

**How it showed.** At a fee of 1, a fresh deposit of 600 could not pay 99 offline, in either wallet. One of 6,000 could not pay 999 three times. That is error 713, and no money is lost.

**Cause.** The manual of `c2d3a44` promises three things, and makes no exception for a fee:

1. A fresh deposit can pay any three prices of up to a sixth of it with no network.
2. A stock costs at most 1% more than the fewest notes.
3. Notes are chosen as `docs/wallet-vectors.txt` pins them.

The first contradicts each of the others, and the wallets keep those.

- **A small deposit.** A price of 63 takes at least six notes, so three take 18, and 18 in fees. The fewest notes for 600 cost 4, and 1% allows 6 more. No choice of notes keeps both promises.
- **A large one.** Here 1% would do, if the wallet bought three of each denomination and not one of each in three rounds. But the vectors pin the rounds. For 20,000 at a fee of 2, their notes
  below 4,096 are worth 7,630, which cannot pay 3,333 three times.

**Fix.** None keeps all three. Buying three of each wherever 1% allows it would mend large deposits alone. It needs new vectors, and guardians could then tell wallets of two releases apart.

**Test.** "a small fresh deposit at a mint with a fee" in `web/test/known-bugs.test.ts` is expected to fail.
