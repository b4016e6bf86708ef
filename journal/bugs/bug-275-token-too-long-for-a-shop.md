# Bug 275: A shop was sent a token that it had to refuse

## How it showed

A separate test of the TypeScript wallet paid a shop with a stall's takings, in more than 128 notes. Taking them back cost 51.

## The cause

Only the shop's side knew the limit.

## The fix

A delivery is a purpose of its own when notes are chosen and quoted. It merges notes, or is refused before any money moves.

## The cost

Nothing.

## The test

`web/test/paid-once.test.ts`.
