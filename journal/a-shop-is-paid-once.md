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
A sale waits for two requests in turn, and a token at times for a pointer too.

## Where a sale waits

[A patch](patches/shop-timers.patch) times each step. These are single runs of 40 s, on 32 quiet cores with the AVX2 back end. The machine was half idle.

| | a token's wait for its pointer, mean and p99, ms | the queue and the sweep, mean, ms | p50, s | p99, s |
|---|---|---|---|---|
| as it was | 897, 2,792 | 1,193 | 1.68 | 3.75 |
| the pointer filed ahead | 70, 1,571 | 1,312 | 1.85 | 2.71 |
| the same, 12 batches in place of 6 | 137, 1,773 | 1,814 | 2.35 | 3.88 |
| the same, 3 batches | 24, 787 | 1,184 | 1.72 | 2.54 |

The mint takes 510 ms for a request, large or small. So cashing and sweeping have a floor of about 1.1 s, where one request had 0.6.

- **A token waited for its page's pointer,** which a busy shop needs every 2 s. The shop now files the next page's while it fills the present one.
- **A sweep took 1.2 s for a request of 0.5.** The wallet's files were locked for two thirds of the time, and a large batch held them for 300 ms. Signing took a third of that, with each lock's key checked on one thread. That check now uses all cores.
- We had guessed that more batches would shorten the queue. They ran short of counters, and each then asked first whether its notes were spent. We take it that a few payments fill all places at once, so batches now start 70 ms apart.

Then three runs each of 60 s, in turn, with 30,000 sales, also on AVX2. The last two changes were not measured apart, and a shop with no note did not yet use a second tag.

| | all were paid after, s | p50, s | p99, s |
|---|---|---|---|
| before | 64.6, 64.8, 64.4 | 2.08, 1.90, 1.73 | 6.95, 6.58, 5.83 |
| with all three changes | 61.2, 62.8, 63.2 | 1.51, 1.38, 1.68 | 3.31, 3.44, 4.20 |

So the shop keeps up with 500 a second for a minute, but **its p99 is still twice the 1.6 s of before,** which was measured over 15 and 30 s. The host withheld 82 s of CPU in the first run, and 29 s in the last.
Longer runs have the worse tail. The likely cause is the upkeep every 30 s, whose merges take the counters of the sweeps and keep pointers waiting. That is from reading, and has not been measured.

## What a payment costs now

| | requests | fees | time at 80 ms |
|---|---|---|---|
| a cheque, for the shop | one, and a share of a sweep, which holds up to 48 | that share of the sweep's new notes | two requests in turn, and 1.4 to 1.7 s at the median of a busy shop |
| a token, for the shop | the same, and a share of a pointer | the same, and one for each binary digit | the same |
| a payment with a key | a read, a pointer and the payment | the pointer's change, and one for each binary digit of a lock or token | two requests in turn |
| a locked wage | the same, and a share of the change | about two more than before | 12.75 s for 1,000, in one run. It was 9.5 to 9.9 s on a like machine, so the aim of 10 s is now missed |

[paying-once.md](paying-once.md#what-a-payment-costs) has the payer's side.
