# Bug 744: With a fee, a fresh deposit may not pay three prices offline

**Found by** a separate test of the wallets. **Mended for large deposits. For small ones the promise is amended.**

**How it showed.** At a fee of 1, a fresh deposit of 600 could not pay 99 offline, in either wallet. One of 6,000 could not pay 999 three times. That is error 713, and no money is lost.

**Cause.** The manual of `c2d3a44` promises three things, and makes no exception for a fee:

1. A fresh deposit can pay any three prices of up to a sixth of it with no network.
2. A stock costs at most 1% more than the fewest notes.
3. Notes are chosen as `docs/wallet-vectors.txt` pins them.

The first contradicts each of the others, and the wallets keep those.

- **A small deposit.** A price of 63 takes at least six notes, so three take 18, and 18 in fees. The fewest notes for 600 cost 4, and 1% allows 6 more. No choice of notes keeps both promises.
- **A large one.** Here 1% would do, if the wallet bought three of each denomination and not one of each in three rounds. But the vectors pin the rounds. For 20,000 at a fee of 2, their notes
  below 4,096 are worth 7,630, which cannot pay 3,333 three times.

**Fix.** None keeps all three, so the vectors changed, and the first promise now holds only where 1% buys its notes. A stock is first tried as three of each denomination, within the 1%. It is taken if it can pay three prices, and otherwise the rounds stay.

| rule | the last deposit that it fails, at a fee of 1, 2 and 10 |
|---|---|
| three of each up to a sixth, or nothing | none: it does not fit just above 3 × 2^k, such as 3,072 and 49,152 |
| three of each as far as 1% allows, if that is enough (chosen) | 3,097, 6,452 and 41,344 |

**Cost.** Guardians can tell a stock of `1de76c81` from a new one. The linking experiment finds 14 of 100 locks to one shop at a fee of 1, where it found 13.

**Tests.** `with_a_fee_a_large_deposit_pays_any_three_prices_of_a_sixth` in `crates/wallet/src/plan/mod.rs`, and `web/test/fees.test.ts`.
