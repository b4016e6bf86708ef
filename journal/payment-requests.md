# Payment requests

**The problem.** Nobody could ask for an amount: a stall that was owed 740 took 704 with a green "Done". And no payment was final offline, since an exact copy of the payee's wallet could take the same token.
[payments.md](../docs/payments.md) has the format. Cashu's NUT-18 gave its shape: an id, an amount, a description, the mint, and a transport. Taler gave the signed terms, and the merchant's signed confirmation.

## What makes it final offline

| Option | Outcome |
|---|---|
| The request carries the payee's blinded outputs | Not built. It saves a reissue and its fee, and hides the link between two requests. But unpaid requests use up counters, a restore needs a second derivation, and both QR codes grow by 0.5 to 3 KB. |
| A fresh salt for the address, held in memory | Chosen. No token and no guardian changes, and `recover` already gets the money of any salt. |

## Which token a shop gets

| | locked | not locked |
|---|---|---|
| the shop refuses, as when it is late | the shop must refund, and someone pays two more fees | the payer takes it back |
| the shop is down for good | the money is lost | the payer takes it back |
| the shop takes it and denies that | the payer has a proof | the payer has none |
| the payer is offline | impossible | the till scans it |

We first planned locked tokens with a refund address. Honest shops are late or down far more often than they steal, and a proof recovers nothing by itself. So a delivery is not locked, and a shop takes all of a token or none.
A refund of a paid order is then a payment like any other, and the format has no field for it.

## What binds the terms

A salt that is a hash of the terms would bind them at no cost. But a request that was altered on its way would then lock money to a key and a salt that do not belong together, and the payer cannot see that.
A signature costs 103 characters, and is checked before any money moves. The shortest request has 277.
It also lets a shop keep no table of requests: the delivery brings the request back, and the shop knows its own signature.

## What we got wrong

- A locked token was first held against the request whose salt it had. A payer could then pay an old request of 7 while one of 700 was shown, and the screen said "Paid". It is now held against the one that is shown.
- A refused payment could be made again, whatever came back. A separate review had a shop take each token and then refuse it, and a payer that retried paid three times. Now all of it must have come back.
- Dropping the salt at any token would have sent a second try to `recover`, after an unlocked token that proved spent. Only a locked one drops it.

## Not built

A refusal costs the payer the fee for taking the token back. Asking the shop first would mostly save that, for one more round trip on every payment.
A payer who takes back a token that the shop had already taken gets no proof, unless the answer was on its way.
