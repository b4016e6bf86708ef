# A payee with no note

**The problem.** A request must hand something in, and has one tag. A payee with no note can hand in only the payer's token. Under the request's tag that excludes a second payment, but no restore finds it. In the series a restore finds it, but it excludes nothing.
`harbormint shop` did the first, and [could strand the token](bugs/bug-890-empty-shop-strands-a-token.md). The other payees did the second and then claimed the tag. Between the two they kept a second payment, and a JavaScript shop's backup called the token spent.

The last two options were built. The others were weighed on paper.

| option | outcome |
|---|---|
| Request tags that the payee's words can enumerate | Two images give one salt to two orders, and unpaid orders leave gaps. In person the tag follows from the payer's words. |
| A restore notice as the pointer, since any request can file one | It has 8 free bytes. A shop's salt has 12 and a root 32, and every wallet would have to read these notices. |
| A payout as the pointer, to an account that the words can enumerate | The payer would see that account, and no first sale could be made while the reserve is down. |
| One of the token's notes pays for the pointer | A token may have one note, and a shop takes all or none. |
| Give the second payment back | The payer's wallet would have to look for a refund of every token. Earlier releases cannot. |
| Shops *land* the token in a series that all their copies share | It mends a part. See below. |
| **A second tag in a request** | Chosen. It removes the whole kind. |

## Landings

We first wanted to leave the guardians alone. A shop with no note reissued the token at the first free counter of a series that no device draws, and then claimed the tag. All its copies contended for that counter, and so had read each earlier landing. [The patch](patches/a-payee-with-no-note-landings.patch) has it in both shops.

| | before: `harbormint shop` | before: other payees | landings | a second tag |
|---|---|---|---|---|
| the words find the token at every moment | no | yes | yes | yes |
| a shop's backup calls that token `paid` at every moment | yes | no | yes | yes |
| copies with no note take one token | yes | no | yes | yes |
| a copy with a note or a cheque takes no second payment meanwhile | yes | no | no | yes |
| in person, the payer's other device cannot pay meanwhile | | no | no | yes |

A shared scenario also found that a restored shop, which has notes, passed the landings by and took a second token. It had to read them at its start. Each refusal cost a read of 100 tags, by which guardians could link a shop's landings.

## A second tag

A request of [case 5](../docs/protocol.md#requests) names a second tag, and has one more witness. It is refused if either tag has a record, and takes both. So a payee takes the token under the request's tag, and files its pointer under a counter's, in one step of the ledger.
Every payee in person and the JavaScript shop now do that, with or without a note. The stages of a claim are gone from both wallets, with the note that they renewed and its fee.

| taking an open token for a request | before | now |
|---|---|---|
| requests | 2 | 1 |
| fees | the token's, and a renewed note's | the token's |
| entries in the ledger, besides spent notes | 2 | 2 |

Other requests keep their bytes, and cost a guardian one more test of their case. We did not time that.

**What is under the second tag.** Our first thought was a copy of the record. But a guardian that repays the reserve scans its store for redemptions, and would find one twice. A restore would derive serials that no note has.
A stub without its payout would let anybody frame a guardian: it states the acceptance to whoever watches the request by that tag, and a different acceptance is a lie. So the stub has the whole acceptance, no denominations, and an inputs digest of zeros, by which the scan skips it.

**What stays.** `harbormint shop` keeps its pages, since one series has counters for only 64 requests at once. It uses a second tag only while it has no note. Payers keep their pointers, which ride on change that they need anyway.

**The price.** A new wallet needs upgraded guardians and gateways for such a token. Guardians can tell such a request by its case, as they could tell the request for one note before.

**Tests.** `second_tags.rs` in the ledger, three shared scenarios, `cashing.rs` and `web/test/empty-payees.test.ts`. `test_payments.py` used to spare a payee with no note its kills, and no longer does.
