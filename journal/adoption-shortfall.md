# The shortfall that operators sign for

**The problem.** After `--accept-loss`, the reserve of the lost history turned up. It had paid 500 that the ledger lacked, and lacked 400 that the ledger had paid.
The audit took "the books' redemptions less the journal's payouts" for what must be paid again, so the two cancelled, and `recover adopt` asked for 400 too little.
`harbormint audit` had the same fault. It only seemed right because people ran it after the adoption, when the 400 had been paid again.

| option | verdict |
|---|---|
| Disown payouts at the positions that a restart leapt over | The first fix. It misses a position that the ledger used again before the restart: 8 was named where 16 lacked. It needed the eras, which a reserve that went back has forgotten, and it gave `adopt` another figure than `audit`. It also charged twice for a lost redemption that was accepted again. Removed. |
| A bound: disown every payout that the books' hash chain does not vouch for | The books keep only the chain's end, which an old journal never reaches. The bound would be all payouts ever. |
| Adopt, repay, and audit again before the pause ends | The mint would pay out of an account that is short, and whoever comes last would bear it. |
| **Ask the guardians about each payout** | Exact. The store has had a key for each redemption since `977a911`, so no format changes. |

The question names an end position, so that honest answers are equal and f + 1 of them decide, as for credited deposits. It carries a nonce, since a recording may be of the lost history.
`audit` and `recover adopt` now make the same call.

**The cost.** Each id is priced as a page of disk, so guardians answer for 1,000 payouts a second (from the price; not timed). That is a quarter of an hour for a million, and only when the payouts do not match.

**A side effect.** A redemption that was lost, and accepted again at another position, used to keep the audit at "not backed" for ever, although nobody was paid twice. It now matches.

**Two mistakes.** We first placed every payout, also one dated beyond the ledger's end. An old test then showed 511 for 512: thieves had used a true id for another payout, and the store keeps no amount under the id.
And we first asked only on a mismatch. The model found a foreign payout that hid among those that wait.

**Tests.** The audit's model has a reserve that lacks some payouts, has others at other positions and some of its own, under f liars: 40,000 worlds, each to the unit.
Two scenes with real processes lose a payout at a skipped position, and at one that is used again.

**What stays.** The reserve pays on any receipt, so whoever holds that of a lost redemption can still have it paid after the adoption. No figure can foresee that.
The dashboard keeps its own bounds, from totals that move while it reads them. Operators sign nothing on those.
