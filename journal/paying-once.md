# A request is paid once

**The problem.** A wallet guessed whether another device with its words had paid a request. It looked at its next tag, read the restore notices, searched again after a restore, and refused to pay once it had met another device.
Each guard had a history that got past it: an [image](bugs/bug-547-image-pays-a-request-again.md), a [lock that was ordered late](bugs/bug-640-lock-ordered-after-a-takeover.md), a [payment made offline](bugs/bug-281-what-the-ledger-cannot-tell-a-wallet.md).
A shop's backup [called a paid token spent](bugs/bug-614-backup-of-a-shop-said-spent.md), and a shop could [deny a token](bugs/bug-644-what-leaves-no-trace.md).

The ledger already accepts one request under each tag. So each payment request now fixes its payment's tag, and the guardians do not change. [payments.md](../docs/payments.md#a-request-is-paid-once) has the rules.

## Finding the money again

A restore walks the tags of its own series, and a fixed tag is in none. The first design had the payee take an open token under the fixed tag, and then sweep the notes into its series. It let a payer write a cheque offline, from a random root.
Its model found a new loss: the payee's store goes between the two requests, and the payer's device too.

| Option | Outcome |
|---|---|
| The root in the record's memo, encrypted to the payee | Our first guess. It mends nothing: a restored payee does not know which tag to ask for. |
| Salts that the payee's words can enumerate | `harbormint shop` does this, since it writes each order down and can point to a page of 1,024. The library's `request` cannot wait for the mint. |
| Always reissue in the series first, and claim the tag afterwards | No money is stranded, but a second payment can come between the two. |
| A pointer in somebody's series before each request under a fixed tag | Chosen. It takes as many requests as a sweep. |

A request must hand something in, so a payee with no note cannot file a pointer first. It alone took the third option, until [a second tag](a-payee-with-no-note.md) replaced payees' pointers. The model and the costs below are from before that. A cheque is written only online, behind its payer's pointer.

`python3 lab/models/pay_once.py` tries every order of events, with two devices on one seed, a lost device, a store that goes back, take-backs and a rotation. It takes a minute.

| Rules | States | Harm |
|---|--:|---|
| In person | 10,572 | none |
| At a shop | 660,728 | none |
| A shop that cheats, with cheques | 572,562 | none |
| An empty payee, with cheques | 68,408 | none |
| An empty payee, with an open token | 11,448 and 585,176 | paid twice, or a backup says `spent`, if that comes between its two requests |
| A payee in person that cheats | 102,152 | keeps a second open token |
| No fixed tag | 10,884 and 12,736 | paid twice, and a backup says `spent` |
| Claim and then sweep | 8,184 and 13,120 | stranded by two losses |
| A lock, or a cheque, with no pointer | 7,980 and 61,232 | stranded by one loss, or by two |

The model has no amounts, stale readings or accepted losses. `web/test/market.test.ts` draws such days with the real web wallet. Its payees begin with notes.

## What a payment costs

The web wallet paid twelve prices from 100 to 2,000 in its simulation, where each call takes one round trip. Each cell has the mean for `1de76c81`, and then for this design. Fees are at 1 a note.
A round trip is one that the member waits for, without the delivery to a shop.

| | requests | fees | round trips |
|---|---|---|---|
| In person, online: payer | 1.2, 2 | 13.0, 18.8 | 2.3, 3 |
| its payee | 1, 1 | 10.7, 9.9 | 2, 2 |
| In person, offline: payee | 1, 2 | 4.8, 8.5 | 1, 4 |
| At a shop, online: payer | 1, 1 | 15.1, 18.8 | 2, 2 |
| its shop | 1, 2 | 4.8, 4.8 | 1, 2 |
| At a shop, offline: shop | 1, 2 | 4.8, 5.8 | 1, 4 |

Payments of one wallet used to share their change. A payment for a request now needs its own, since a memo holds one pointer.
Every reissue now has a memo of 56 bytes in the ledger, where only those that repeated no denomination had one. A restore asks for one or two more tags for each request that it has paid.

## What we got wrong

- A restore first asked for the record under every key in its memos. A review saw that this names each payee whom the member has locked to. A key that is a tag now has a mark beside it.
- A payee that found a lock under the tag took it on any device. A payer could have shown that lock offline to one device, and a token with its root to another.
- A payee believed the memo under the tag. But a memo is only XORed, so a payer that had seen one could file another, and have the payee say that the request was paid. A claim must now rebuild from the payee's words.
- A payer read a shop's tag before each cheque, which tied its network address to the order. It now does so only after `late`.
- An image whose own note was spent fell back to reissuing the token first, and then skipped the claim, since it doubted all its notes. The claim now uses a note that the token has just brought.
- A token used to count for the request on the screen, so that an old request of 7 could not pass for one of 700. But a sale was then filed under another, and its own payment was called a second one.
  It now counts for its own request, the screen says that the other is unpaid, and `missing` is all of that one.

## Tokens that a restore has taken

An overtaken device doubted every spent token, and [the restore's sum](bugs/bug-541-claimed-tokens-doubted.md) could mislead it. A restore's salt now follows from its counter and two random bytes.
The old device guesses the inputs by that sum, and believes a guess only if one of the 65,536 salts gives the record's digest. It tries eight guesses. If the restore took notes that it does not know, or 128 or more, the doubt stays, and is true.

## Not built: a final token that the words restore

The payer could file the root in a third request, under a tag that the payee's words can enumerate. That worked in a prototype at real guardians, but it cannot be the default.

- Every payer would pay a third request and its fee, for a loss that is the payee's.
- Unpaid requests leave gaps that a restore cannot cross, so requests must share a mailbox. Each customer could then read what the stall has taken while it was offline. A memo has no room for a root and a key to encrypt it with.
- A payee that runs a gateway knows the mailbox's tag, and so learns the payer's network address.

The payer's words do bring that token back, so the payee can ask for it again.
