# Rotating the keys

## The problem

Keys and the fee lasted for ever. The founding's ceremony needs all seven, and commonware's DKG goes on without an absentee only by publishing its shares. With two absent, three cheats could then forge.

## How the keys are made

| option | why |
|---|---|
| Publicly verifiable encryption, so that nobody need complain | Not built. By cut and choose, a dealing of 40 keys is about 1 MB. Anything smaller is a proof system of our own. |
| A dealing counts once t guardians acknowledge it | Lost on paper. Two cheats can each deceive two other honest guardians, and only one honest guardian is left with shares. |
| A bivariate polynomial, so that f+1 can repair a share | Lost. Then three cheats can compute everybody's. |
| After a complaint, swap the cheat's dealing for the next | Lost. Two cheats would know the difference between the two announced keys, and could move notes from one to the other. |
| **The first t dealings in the ledger, complaints that anyone can check, and a fresh attempt after each** | Chosen. The ledger only counts votes. |

A repair takes t honest helpers, which two cheats can deny. So a complaint before the activation makes all deal again, and repair is only for a guardian that was away for the whole notice.
For the same reason the ledger defers requests for a keyset that is only announced.

Polynomials are committed by their values and not their coefficients, so the other seats' keys take only additions. One Schnorr proof covers all 40 secrets.
The dealer signs with its ephemeral key too. Without that, a cheat could copy an honest dealer's ephemeral key, and the complaint against it would open the honest dealing.

## Clocks

The ledger has none. Each vote carries its guardian's clock, and a stage begins at their median. Absolute times in the amendment lost, since slow approvals would eat up the notice.
A guardian waits from that median or from when it first saw the stage, whichever is earlier, so a clock that is a day behind delays nothing.

## "Not yet"

A batch that names an unknown keyset waits, and convicts nobody. A cheat that invents a keyset thus stops its own lane, and is no longer named for it.

## Wallets

A payment that a retirement overtakes keeps its tag and salt, and moves on by one keyset at a time. Going straight to the active one would let two copies of a wallet disagree: one could report a failure while the other's request is still accepted.

We did not put amendments in tokens. One rotation is 31 kB, which no QR code holds, and every released wallet would refuse the token. A separate code costs nothing until a payee asks for it.
Links without the share keys would be 4 kB, but wallets that go to the guardians need those.

At a mint with a fee, wallets do not move old notes unasked. A leaked old key can take those notes' worth.

One gap is left. After error 203, a copy of a wallet whose gateways all withhold the amendments fails a payment that another copy makes in the next keyset.

## What a separate review found

The last dealer could deal itself minus the sum of its other shares. Every check passed, its seat's key was the identity, and nobody voted, for ever. Barring the last dealer was wrong too: a cheat sees dealings before they are ordered, and can stand first.
Guardians now deal again and bar nobody, so the cheat must win the race each time. Nothing bounds how often it can.

## Fees

A payout of fees is filed as a redemption, so delivery, the audit and repayment needed no new code. `fees` falls by it, which keeps the audit's equation.

## Measured

`rotation.toml` at 1,000 a second, on a busy 32-core machine with IFMA (`6d119ab`): p99 373 ms, longest stall 113 ms, no wrong answer.
At its own 3,000 a second, on that machine when quiet (`ba223d6c`), it passed: p99 402 ms, longest stall 140 ms.
