# A payment that is final without a network

**Problem.** Whoever made a token still has its keys. A payee who is offline cannot know that the
payer has not spent the notes, or will not. Everything here was weighed on paper, except where a test
is named.

## Who makes the serial

| option | |
|---|---|
| The payee hands out a list of fresh serials. | An address would be used up, and two payers could be given the same one. |
| The note carries a condition that guardians enforce. | They could tell locked notes from others, and every request would get dearer. |
| **The payer adds a tweak to the payee's key.** | One address serves for ever, and guardians need no change. |

The price is that such a key has no RFC 8032 seed, and our Ed25519 library signs only from seeds. So
`crypto/src/tweak.rs` does the last four steps of signing itself. A test shows that without a tweak it
gives the library's bytes.

## What a payer can try

| he | and fails because |
|---|---|
| names a serial whose key he has | The token holds no serial. The payee computes it. |
| has one serial signed as 1 and as 512, of which only one can be spent | Keyset and denomination are in the tweak. |
| shows a note again, in another token or with a part of small order on its signature | The payee remembers serials, and nothing else. |
| solves two of the payee's witnesses for its key | Each tweak has its own prefix. All inputs sign one id, so a shared prefix would mean a shared nonce. |
| waits to be paid with one of those notes, and subtracts the tweak | They are always reissued first. The store has no key to put in a token. |
| shows the token to a second device, or to a restored one | Each has another address. |

The last needs more than it seems. We first meant to let a second device take the token if it is
online, since its reissue would succeed. But the first device may have accepted it offline, and that
payment would then fail. So `receive` refuses it, and `recover` is a command of its own.

## What is left

- A copy of a wallet's folder has the same address. Nothing in a folder can tell that it is a copy.
- The ledger knows a serial by 128 bits of its hash, and here the payer can choose both sides of a
  collision. With about 2^64 curve operations he could spend a note of his own that blocks a locked one.
  He gets nothing back, since he has paid for both. We left it.
- The amount must be known while the payer is online, and a locked token cannot be taken back.
- Payer and guardians together see when the note is spent, as they do with any token.
