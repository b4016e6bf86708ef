# Finding a locked payment from the words alone

**Problem.** A member locked 400 of 1,000 and lost the device before handing over the token. The restore said "Restored notes worth 600", with status 0.
To collect a request's signatures, a wallet must rebuild its blinded messages, and those of a lock depend on the payee's address. That is 48 bytes which only the lost device had.

| option | |
|---|---|
| The payee in the backup | No backup from before the lock has it. It stays, for old locks. |
| A memo on locks alone | It marks them. Guardians could then match locks with reissues in a far smaller crowd. |
| A memo on every request | 56 bytes for ever, where a request takes 191. |
| **A memo on every request that could be a lock** | Chosen. A lock's outputs are an amount's binary digits, so a request that repeats a denomination or has a payout was never taken for one. |
| The payee's blinded outputs in a payment request | The record is then the payee's own. It does not help a standing address. |

We expected the shape to spare most requests. It spares about half. In the model of `linking.rs`, a member who pays four times for each time that it is paid had a memo on 4,340 of 8,318 requests.
A shop that only receives had one on all 2,000, since a wallet with enough small notes asks for the fewest. So the ledger grows by 15% to 29% more, before the memo's key. We did not measure the disk.
Leaving the memo off receives would mark the locks, which hide among just those requests.

Our first pad came from the request's counter. That fails twice. A counter can be used again after a refusal, which repeats the pad. And a payment that moves to the next counter would change its
inputs digest, by which a copy of the files knows it. So the nonce is the first 8 bytes of the salt, which such a payment keeps.

A record takes f+1 guardians to show, and "no memo" t. With one cheat and some laggards both can be said of one request, so the wallet also checks the readings' positions.

A lock by `977a911` has no memo. Without the payee the wallet cannot compute its serials, so it cannot even tell whether it is claimed. It reports their sum as an upper bound, and the status stays 0, since most will have been claimed.
