# Bug 25: "Do not repeat it" is said of a payment that the wallet has dropped

**Mended.**

## How it showed

The change for a `send` or `lock` got no answer. The command exited with 3, but only the change was carried on. The note that was to be split stayed set aside, so with no
network it could not pay even its exact worth.

## The cause and the fix

[Earlier work](../what-wallets-know.md#what-else-was-not-known) made the first into error 724, with status 1. The note was still set aside before anything was known of the network.
Now the wallet asks the mint a question before it splits or merges. If that gets no answer, it is error 721 and nothing has changed.

## The tests

In [`outcomes.rs`](../../crates/wallet/tests/wallet/outcomes.rs), `a_payment_that_needs_change_sets_nothing_aside…` failed before the fix, and `a_payment_whose_change_is_not_made…` holds the earlier one.
Both scripted cases now pass.

## Cost, and what is left

One more round trip for each request for change. If the network fails between the question and the answer to the request, the notes stay set aside until it is back. They must, since the request may be ordered.

## The web wallet

**Mended.**

The web wallet asks the mint before it sets notes aside for change, and since the [earlier work](../what-wallets-know.md) a payment whose change gets no answer throws 724, "nothing was paid". `web/test/endings.test.ts` now checks both, and that the payment is not made later. It passed with no further change. It fails if the question is taken out, and also if the pending change is returned in place of error 724. If the network goes between the question and the answer to the request, those notes stay set aside until it is back.
