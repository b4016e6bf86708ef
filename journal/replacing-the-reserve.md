# A new reserve, when its key is lost

**The problem.** Tried as a new user would: delete the reserve's folder, and reboot two guardians of four. The mint stayed closed, although every guardian had its keys and data.
The federation's id covers the reserve's key, the rebooted guardians waited for its rows, and a signed restart needed its countersignature. No page said to back the key up.

**First, backups.** `reserve backup` puts the key and a checked snapshot in one file, and an alert watches its age.

**Then, a successor.** The options:

| option | verdict |
|---|---|
| an ordinary amendment | The ledger must order it, and the mint may be closed. |
| operators sign a link themselves, with their guardians' keys | The ledger may have carried another amendment at that place, and wallets would be split between the two. |
| a step in the eras, which also seals the era | Chosen. Eras reach closed guardians already, from an operator or a peer. |

The step is approved on the new reserve's board, and countersigned by the new key, which also countersigns the restart. The new reserve has no rows, so the restart rests on the guardians' own folders, and asks for `--accept-risk` if too few are originals.
The new era's ledger then carries an amendment that tells wallets. To the pin, the new reserve is one that has gone back to an empty journal, so `recover adopt` and its top-up serve unchanged.
A lost reserve that turns up again is never confirmed, since no guardian reports in its era.

**What it does not do.** The accounts are gone with the journal, and only the keeper's records bring them back. The mint has every past payout made again, so the top-up is all that was ever deposited.
Lanes may hold excerpts of the earlier key, which therefore stay valid there. So this is for a key that is lost: a thief of it who also runs a guardian could still move the pin.
Operators who approve two successors, each on its own board, can split the guardians between two seals.

**The tests.** federation: `a_closed_mint_gets_a_new_reserve_twice_and_wallets_follow`. protocol: `a_succession_seals_the_era_and_only_the_new_key_countersigns_from_then_on`.
