# A paid sale stayed open, and was paid again

**Mended.** A separate test of the screens found it.

## How it showed

Each press of **Ask for the missing** made a new request. When one was paid the other stayed on the list, and the same wallet paid it: 9.80 for 7.40. If a part was taken back, the whole price was offered again. A half-paid sale left the list, and an unpaid request left it after 50 later ones.

## The cause

The list knew requests, and asked of each only whether it had a payment.

## The fix

`open-sales.ts` groups the requests by sale, and subtracts all that has come for it. A sale has one entry, with what is `missing`, and the screens reuse its request for as long as that amount is missing. Paid sales leave the list at every 50th request, and it holds 1,000. Search judges a part with its sale.

## The tests

In `web/browser-test`: `screens.test.ts`, "a sale in parts".

## What it costs

A kept request has the new optional field `parts`. Without it, the index gives its last payment, as before. A code that a payer has scanned already can still be paid, and then shows as a second payment.
