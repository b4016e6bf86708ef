# Bug 540: An attempt to know offline payments after a restore

**It lost, and [bug 255](bug-255-what-the-ledger-cannot-tell.md) stays open.** [The patch](../patches/bug-540-paid-offline-and-again.patch) has the code and its tests, as they were taken out.

## The idea

A restore takes back a token that is not claimed. So only a claimed one matters, and its payee does make a request. The token was followed by `-` and a mark of 8 bytes, from the payer's words and the request's digest.
The payee filed that as a restore notice, and the payer's restore read the list. No guardian changed, and there was no further request or fee.

It worked on real processes, also with guardians of `c2d3a44`. Payees of that release took the token, and filed nothing.

## Why it lost

A separate review counted the cost. The list is never pruned, and would grow with every offline payment. Every wallet reads its new pages before it pays, and a restore would read all.
Ten million notices are 39,000 pages, which is about an hour at a gateway's limit. With no fee, a stranger could slow every later restore for nothing. The guardians would also see which requests are offline sales.

## What might still work

| Option | |
|---|---|
| The ledger keeps marks by key, and `pay` looks one up. | It needs a new kind of input and query in all guardians. The second payment must be online. |
| The payer files a memo when it is next online. | A fee for each payment, and another if the token comes back. A device that is lost first files none. |
