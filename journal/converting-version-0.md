# Converting the data folders of `4fccf01`

## The problem

Stored data must open in every later release. The wallets, key files and reserve of `4fccf01` did, but its data folders (version 0) were refused, so that money had nowhere to be spent.

Its segments' pages and its log's frames are still today's. Three things are not:

- **The books.** They lack the list of credited deposits, the chain of settled payouts and a key for each redemption.
- **The rules.** Payouts were settled in any order, and each took a position. Today's rules would replay the last blocks to other positions than the receipts name.
- **The signatures.** A checkpoint is certified in its encoding, so nobody can convert one alone.

## The options

| | against |
|---|---|
| Guardians read both versions, and change over at an agreed block | The old rules and a second checkpoint would stay in the running ledger for ever. The list of credits needs the reserve, which the ledger cannot ask. |
| Each operator converts its own folder | Their logs end at different blocks, and old commits have no certificates to fetch the rest by. |
| **Each converts copies of all the folders, and t sign the result** | Operators must pass their folders round. These hold no secret. |

## Why it is exact

- A block counts if f+1 folders hold it. A receipt took t guardians with that block on disk, so none is lost while at most f folders are missing, damaged or false.
- The redemptions come from the records. The credits are the deposits in the reserve's journal whose keys the ledger holds. Both must add up to the old books' totals, or nothing is signed.
- Payouts that were settled before an older one go back into the queue, and the reserve answers that it has paid them.

We first meant to start the new folders like a benchmark's opening checkpoint. But the old votes were signed under the same namespace, and a new engine counts its views from 1 again.
Anyone with an old folder could then have convicted every guardian. So the conversion approves the seal of era 0, completes no folder before that seal, and leaves the rest to [the signed restart](signed-restart.md).

A separate review found that five folders with one flipped bit, or with one folder named twice by a copy, converted to a ledger that lacked eight blocks, without a word. That is more than f faults, but no operator could have known.
Frames after damage are now found again, and a block that the missing folders could confirm stops the conversion.

## What it does not keep

- The order in which deposits were credited, which version 0 never stored. They are listed by id.
- Proofs against cheats, which stay in the old folders.
- A block that at most f folders hold. It has no receipt, but one honest guardian and f cheats could have signed a refusal by it. That request may succeed after all.

## Tests

`test_upgrade.py` converts the archive that `4fccf01` wrote when it was killed under load. Its 19 wallets finish what they had in flight and redeem exactly their due, spent tokens stay spent, two guardians catch up from empty folders, and the audit passes.
Another test damages one folder throughout, and gets the same checkpoint. A separate review converted all 21 sets of five folders, killed the command 442 times, and took a new mint of `4fccf01` with a fee, 2,273 positions and 8 unpaid payouts through the guide: 24 wallets restored to the unit.
No larger ledger was converted. The command holds all redemptions, all deposits and the folders' logs in memory, and one segment at a time.
