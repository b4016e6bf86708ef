# A shop is paid once, at 500 payments a second

The shop's books alone said whether an order was paid. A backup of them took a second payment, and called the first one `spent`. These are bugs 303, 614 and 631 of the JavaScript shop.
Each order's request now fixes a tag, and the ledger accepts one request under it. [payments.md](../docs/payments.md#a-request-is-paid-once) has the rules.

## Cheques

A cheque is one request, which the shop cannot batch. But it takes no counter and no write to the wallet: the pending order in the books is its only record. So 1,024 can be under way, and only the sweep is batched.

## Tokens

A payer who is offline, or has an earlier release, sends a token. Its money must not lie under a tag that no restore can find, and its payer has filed no pointer.

| option | paid once by two running copies | found by the words | rate |
|---|---|---|---|
| Reissue many in one request, as before | no | yes | 1,000 a second were measured |
| A pointer for each token, as a wallet does in person | not if both copies pick the same note for it, or have none | yes | By estimate under 500: each pointer takes a counter and a note of the shop's, and four series allow 360 at once. |
| Cash it under the tag, with no pointer | yes | only if the payer delivers it again | that of cheques |
| **The same, with one pointer for a page of requests** | yes | yes, unless the shop holds no note | that of cheques |

Only the first and the last were built. The third was the last one's first step, and its test lost a token of 11 when the shop died between cashing and sweeping.

**What is left.** A shop that holds nothing cannot pay for a pointer. If its folder is lost in the second between cashing and sweeping, and the payer never delivers again, that token is stranded.
A wallet in person reissues the token in its series first, and takes the tag afterwards. That strands nothing, but two copies can then both keep a payment. We chose the risk that needs two lost devices, until [a second tag](a-payee-with-no-note.md) ended both.
A first page that follows from the words alone would need no pointer. But two images would then give one salt to two orders, and the payment of one would mark the other as paid.

**A page lasts 10 s.** We first let it last until it was full. A snapshot of a running machine would then have gone on in the same page, with the same result as above.
A quiet shop's page thus holds one request, so a pointer covers 16 where those are enough, and else all 1,024. A restore asks for each covered tag.

## Costs

| for each payment | before | a cheque | a token |
|---|---|---|---|
| the shop's requests | a share of one | one, and a share of the sweep | the same, and a share of a pointer |
| fees that the shop pays | a share of the new notes | the same | those, and one for each of the amount's binary digits |

A gateway's limit counts calls, so a busy shop needs a higher one than before.

## Runs

`harbormint-lab bench-payments --folder NEW shop --seconds 15` offers 7,500 sales at 80 ms. These are release builds, three runs each in turn, on 32 quiet AMD cores without IFMA, which also ran the seven guardians and the payers.

| | all were paid after, s | p50, s | p99, s |
|---|---|---|---|
| before (`0f29b671`), all tokens | 16.1, 16.0, 16.0 | 1.11, 1.08, 1.08 | 1.74, 1.59, 1.60 |
| after (`bf92fa89`), 90% cheques | 19.3, 16.9, 17.2 | 3.06, 1.70, 1.68 | 6.49, 3.57, 3.10 |
| after, all tokens | 17.8, 17.1, 17.2 | 2.74, 2.38, 2.25 | 4.00, 3.44, 3.43 |

The host withheld 143 s of CPU during the first run of the last two rows. The whole machine uses about twice the CPU for a sale, since the mint now serves a request for each.
A sale waits for two requests in turn, and a token at times for a pointer too. We have not traced the rest of the longer wait, nor run this for longer than 15 s.
