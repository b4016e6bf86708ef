# A printed code that many can pay

## The problem

A stall wants one sign for all its customers. But [a request is paid once](../docs/payments.md#a-request-is-paid-once): it fixes its payment's tag, and the ledger takes one request for each tag.

## The options

| option | why not |
|---|---|
| A request that wallets may pay again | Each payer would draw the salt, so the shop could not sign the terms, and a payer's second device could not tell a repeat from a new purchase. It is a new text form in both wallets |
| Print the payee's address | That exists, and needs the payer to hand the token over. A sign cannot take one |
| A page that makes an order for each visitor | Anybody could fill the shop's disk. A bound on open orders would let them push real customers out |
| **A page that only signs a request** | Chosen. The order's id names the code, and the books get the order with its payment. If that payment is refused, the row goes again |

No wallet had to change. The web wallet's scanner only learned to offer the link.

## The price

The customer and the shop must be online, and the sign names the shop's URL. A stall that has only the web wallet still asks for each amount on its screen.

A code's id is a hash of its memo and amount. A random id would have made every sign worthless once the books went back to a backup.
