# A payee with no note

**The problem.** A request must hand something in, and has one tag. A payee with no note can hand in only the payer's token. Under the request's tag that excludes a second payment, but no restore finds it. In the series a restore finds it, but it excludes nothing.
`harbormint shop` did the first, and [could strand the token](bugs/bug-890-empty-shop-strands-a-token.md). The other payees did the second and then claimed the tag. Between the two they kept a second payment, and a JavaScript shop's backup called the token spent.

Only the chosen option was built. The others were weighed on paper.

| option | outcome |
|---|---|
| Request tags that the payee's words can enumerate | Two images give one salt to two orders, and unpaid orders leave gaps. In person the tag follows from the payer's words. |
| A restore notice as the pointer, since any request can file one | It has 8 free bytes. A shop's salt has 12 and a root 32, and every wallet would have to read these notices. |
| A payout as the pointer, to an account that the words can enumerate | The payer would see that account, and no first sale could be made while the reserve is down. |
| One of the token's notes pays for the pointer | A token may have one note, and a shop takes all or none. |
| Give the second payment back | The payer's wallet would have to look for a refund of every token. Earlier releases cannot. |
| **Shops land the token in a series that all their copies share** | Chosen. See below. |
| **A second tag in a request** | It removes the whole kind, and is the one to build next. See below. |

## Landings

[The rules](../docs/payments.md#landings) need no change to a restore, and nothing on disk in `harbormint shop`: every copy comes to the same two requests. Copies that have no note contend for one counter, so the ledger puts their landings in one order.

| | before: `harbormint shop` | before: JavaScript | now, both |
|---|---|---|---|
| the words find the token at every moment | no | yes | yes |
| a backup calls that token `paid` at every moment | yes | no | yes |
| copies with no note take one token | yes | no | yes |
| a copy with a note or a cheque takes no second payment meanwhile | yes | no | **no** |

So `harbormint shop` has traded a loss for a second payment that it keeps. That takes two copies of the shop and two payments of one order, of which one is the first token of an empty shop.
If the first copy is lost before its claim, the tag stays free. `harbormint shop` reads the landings at its start, and marks that order as paid.

The first token of an empty `harbormint shop` costs one more request and its fees. Each refusal of a token costs a read of 100 tags, and one more for each 100 landings.
Guardians can link a shop's landings by those reads. A payer with a gateway, whose token is spent, sees the tag of the next landing.

## What is left, and its cure

In person, the payer's other device can lock a payment between the payee's two requests. Nothing that the payee's words can enumerate is known to that payer, so no shared series helps.

The cure is in the ledger: a case of `Inputs` that names a second tag, with one more witness. It is refused (202) if either tag has a record, and its record and memo are filed under both.
Every payee then takes an open token in one request, under its request's tag and a counter at once. A payer's lock can point to itself in the same way.
That would delete payees' pointers, landings and the claim's stages in both wallets, and save a request and its fee in each payment. It changes the protocol, the ledger, the audit and the checkers of histories, which is why it was not built with the rest.
The test that is expected to fail is in `web/test/known-bugs.test.ts`.
