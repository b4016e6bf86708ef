# Bug 273: A payment that came back was done, and a collected one was returned

## How it showed

A separate test of the TypeScript wallet took a token back while `pay` waited, which then returned `done`. A payer who received its own token could never pay that request. In Chromium, pasting one's own collected token marked it "Returned", and a final token that was entered again was "not final yet".

## The cause

Progress followed from the status alone, which suited `takeBack`. Receiving an own token ended its payment before the mint had answered.

## The fix

One function says whether a request is paid, and uses the same test as error 731. A payment whose token the wallet receives is `returning` until that reissue ends, and ends with it. We did not turn such a receive into a take-back: a till would read the `done` of a collected token as a sale.

## The cost

A payment that an earlier release ended as `returned` still counts as paid, since that release never learnt the outcome.

## The test

`web/test/paid-once.test.ts`.
