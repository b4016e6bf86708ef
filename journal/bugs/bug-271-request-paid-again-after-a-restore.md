# Bug 271: A request was paid again after a restore

## How it showed

A separate test of the TypeScript wallet paid a request in person, restored, and paid it again. Neither lock could be taken back.

## The cause

Only the request's digest tied it to its payment, and no restore can rebuild that.

## The fix

A lock is also named by its payee and amount, and a request's payee is its own. A restore lists claimed locks too. Data that is put back and not restored looks up its next tag before it pays a request, and when the page opens. If that has a record, it lists the locks from there on, and drops its spent notes.

## The cost

A restored history has a line for each lock. The head's version is 3, and the first write stores every operation's names again. The guardians see the next tag early, and so can tie that look to the next request. A token that is not locked leaves no trace: there only a shop's `late` prevents a second payment.

## The test

`web/test/paid-once.test.ts`, `damage.test.ts` for old data, and `browser-test/both-wallets.test.ts`.
