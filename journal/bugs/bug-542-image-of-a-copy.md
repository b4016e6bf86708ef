# Bug 542: A restored image of a known copy took a locked token again

## How it showed

It was a lead from a review. A copy drew its own address, and an image was made of it. Both were restored, as the manual asks. They still shared the address, and both accepted one token offline.
A copy's `receive` also ended with "You can spend 0", and gave no reason.

## The cause

A known copy kept its address through a restore, since it may have been paid to it.

## The fix

Every restore draws an address. The copy's old one, and its requests, go into a table of retired salts, whose tokens are taken only online. There the mint pays one device, and the other hears error 726.
`receive` on a copy says that it is one, and what to do.

## The cost

`receive --offline` of such a token is error 718.

## The tests

[`copies.rs`](../../crates/wallet/tests/wallet/copies.rs), and [`backups.rs`](../../crates/harbormint/tests/wallet/backups.rs) for the words.
